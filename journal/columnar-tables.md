# Tables by column

## Problem

Pooling 8 million scores from Parquet took 215 s and 7.5 GiB. The importer held a Python object for
each cell, and each of its checks built a dictionary of tuples over all rows. The index and the reduce
took 2.0 s of that, and DuckDB's group-by 0.9 s.

## Decision

Every reader returns dictionary-coded columns. A rule on cells stays a plain function and runs once for
each distinct value, and a rule on rows works on the codes with NumPy. So each check exists once, for all
formats and sizes. One log stands for all workers of a table that have the same definition. From 50,000
scores on, a kernel writes the stored records from the columns. It declines what is invalid or unusual,
and `encode_fields` then writes that record or names its error, as for JSON.
