"""Reading of records from record files, eval logs and score tables.

`file_reader` recognizes a file's format, and the subpackage of that format reads it into an
`ImportedLog` (`model`). `file_set` applies the `checks` to all files together, and `log_records`
converts the logs to records.

Importing this package loads neither NumPy, Numba nor Inspect AI.
"""

from forkline.importers.file_set import FileSet, read_records
from forkline.importers.model.import_options import ImportOptions

__all__ = ["FileSet", "ImportOptions", "read_records"]
