"""Inspect AI logs. Reading one needs the optional extra `forkline[inspect]`."""
