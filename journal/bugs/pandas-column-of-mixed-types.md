# A pandas column of mixed types made its table unreadable

**Found by** an independent tester (a model).

**How it showed.** `forkline.pool(frame)` refused a frame whose unused column `answer` held both text and numbers. Its CSV file was read.

**Cause.** pandas converts all columns to Arrow at once, and an Arrow column has one type.

**Fix.** If that fails, each column or index that Arrow refuses becomes text, as in CSV. The caller's frame is unchanged.

**Cost.** Such a frame is converted three times.

**Test.** `test_columns_of_mixed_types_are_read_as_in_csv`.
