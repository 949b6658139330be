"""Gates: decisions on a result or a comparison. No module does I/O or loads NumPy.

`decision.evaluate_gate` serves every caller. It takes a `GateEvidence`, refuses one that cannot
support a decision (`refusals`), lists what the runs lack (`missing_parts`), moves that to each end
of the score range (`bounds`), and compares the resulting interval with the gate's bounds.
"""
