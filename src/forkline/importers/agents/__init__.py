"""The results of agent harnesses: Harbor, Terminal-Bench, tau2-bench, SWE-bench and METR."""
