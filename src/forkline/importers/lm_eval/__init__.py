"""The samples files and results files of lm-evaluation-harness."""
