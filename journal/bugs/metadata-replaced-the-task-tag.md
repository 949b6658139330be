# A sample's field `task` replaced the tag of its Inspect AI task

**Found by** an independent tester (a model).

**How it showed.** `--stratify-by task` gave 0.867 and a pass for two tasks whose mean is 0.6, and `--where task=NAME` matched nothing.

**Cause.** The sample's metadata was merged over the importer's own tag.

**Fix.** The field becomes the tag `metadata.task`, also where the log declares it as its clusters.

**Cost.** Commands that meant the field must name `metadata.task`.

**Test.** `test_metadata_field_named_task_keeps_the_strata_of_tasks`.
