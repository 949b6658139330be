# A document's field `task` replaced the tag of its lm-evaluation-harness task

**Found by** an independent tester (a model).

**Symptom.** `--stratify-by task` weighted the values of the field, and `--where task=NAME` matched nothing.

**Cause.** The document's fields were merged over the importer's tag.

**Fix.** The field becomes the tag `doc.task`.

**Cost.** A command that sliced by the field needs the new name. The records of such files have new IDs.

**Test.** `test_field_of_a_document_does_not_replace_the_tag_of_its_task` in `tests/importers/test_lm_eval.py`.
