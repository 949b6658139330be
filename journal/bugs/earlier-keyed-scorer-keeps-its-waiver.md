# A run of 0.5.0 with a scorer of several keys keeps the waiver of `--metric score` (open)

**Found by** an independent tester (a model).

**How it shows.** A lenient scorer passes a comparison with such a run, which has a strict scorer of the same name.

**Cause.** Release 0.5.0 stored the options once for each key, and not which key was selected. `DefinedScores.scorer_metric` infers the name only from a single entry.

**Not tried.** Equal hashes under all keys would identify the options, but the check also needs the name, to tell one scorer from two that were declared to be one metric.

**Test.** The expected failure `test_earlier_import_of_a_keyed_scorer_is_checked_for_its_options`.
