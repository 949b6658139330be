# Two models that each graded themselves were compared

**Found by** an independent tester (a model).

**How it showed.** With the defaults of `model_graded_qa()`, equal answers gave a difference of +0.50 and a pass, because one model was a more lenient grader.

**Cause.** Without a `grader` role, Inspect AI uses the evaluated model, and neither the scorer's options nor the roles show that.

**Fix.** The definition of a metric has its grader if that is, or by default would be, the evaluated model. The importer reads which models the scorer called in the first
and the last scored sample. The scorer's name alone would miss custom scorers that call `get_model()`, and would refuse logs that `inspect score --model` has graded alike.
The evaluated model's arguments and generation settings belong to the grader, except `max_tokens`, because Inspect AI applies them to those calls too.
Records of 0.5.0 have no grader, so against them the models' names decide. They stay comparable with their own logs.

**Cost.** The events of two samples of each log are read. A comparison of two self-graded models, or of one at two temperatures, needs a common grader or
`--allow-mixed-scoring`. So does a scorer that queries the evaluated model for another purpose.

**Limits.** A custom scorer that calls no model for those two samples is not recognized. Neither are two self-graded runs that 0.5.0 imported.

**Tests.** `tests/importers/test_inspect_graders.py`.
