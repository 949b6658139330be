"""Score tables in CSV, TSV and Parquet."""
