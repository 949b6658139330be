"""Reading of records from record files, eval logs and score tables.

Importing this package loads neither NumPy, Numba nor Inspect AI.
"""

from forkline.importers.file_set import FileSet, read_records
from forkline.importers.model.import_options import ImportOptions

__all__ = ["FileSet", "ImportOptions", "read_records"]
