"""Small helpers that several packages share. None knows runs or records."""
