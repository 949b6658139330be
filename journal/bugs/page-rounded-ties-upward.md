# The page rounded ties upward

**Found by** an independent tester (a model), in Chromium.

**Symptom.** 85 of 160 was 0.5313, and 0.5312 in the command.

**Cause.** JavaScript's `toFixed` rounds a tie up, and Python to the even digit.

**Fix.** The page rounds the exact decimal expansion half to even.

**Test.** `test_estimate_has_the_digits_of_the_command`.
