# Workers that share most tests

The designs are those of `python -m calibration.shared_tests`. On `private_3`, the lower bound missed in 95% of 300 runs of means and 22% of scores
with 0.5.0, and misses in 3.0% and 1.5% of 200 now.
