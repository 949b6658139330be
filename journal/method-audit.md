# Auditing the method with new generators

This is about `forkline/1`. [smaller-method.md](smaller-method.md) describes what replaced it.

## Problem

The method had been tuned on its own calibration suite. To see what that hid, about 530 designs were
generated independently of `calibration/` and run through `forkline.pool`, 300 trials each: 17 ways
to report a pass rate's precision, seven score distributions with estimated precisions, clones,
forgeries, diluted kinds, strays and uneven trees. 65 covered significantly less than 95%. Another
7,200 random record sets checked the floor, the result's fields, clones, re-executions, shifts and
scales against separate computations. The floor, its proof, the fields and finiteness held.

Figures are the coverage of the 95% interval and its median width over the oracle's.

## What was wrong

| Design | Before | After | Cause |
|---|--:|--:|---|
| Rate 0.98, 90% shared, variance + 0.001 | 61%, 1.09 | 100%, 1.38 | Pass rates were recognized from a list of formulas |
| Rate 0.97, 200 workers, Agresti-Coull with z² | 100%, 16.6 | 99%, 1.47 | The same, and then a false alarm for undeclared sharing |
| Percentages at 95, 90% shared | 92%, 1.02 | 96%, 1.07 | Only fractions were recognized |
| Exponential scores, 10 of 20 shared | 86%, 0.91 | 100%, 1.09 | Skewed sample variances looked like real differences |
| Log-normal scores, 10 workers of 5 | 75%, 0.86 | 95%, 1.09 | The same |
| Shared prompts and worker noise | 74%, 0.60 | 94%, 1.00 | The noise refuted the view of the prompts |
| 150 jittered near-clones among 8 | 85%, 0.95 | 95%, 1.08 | Near-clones had to tie exactly |
| Forged precision and sample count among 20 | 18%, 0.00 | 98%, 0.98 | Only the variance per sample was checked |
| Forged precision, 88 standard errors off, among 20 | 100%, 20.1 | 98%, 1.03 | The forged estimate kept an ordinary weight |

The property checks found two more faults, both with rounded estimates. Clones of one worker raised
the mean overlap of all workers with that estimate, which merged unrelated ones. And ties were
broken by record ID, which a shift changes, so 4% of such record sets did not follow a shift.
[method-weak-spots.md](method-weak-spots.md) has what each change gains alone.

## Wrong guesses

- **An asymmetric interval fixes skewed scores.** With the variance's slope alone, 100 exponential
  workers that share 3 of 5 samples covered 83%, and 63% when drawing 5 from a pool of 20. The bias of
  inverse-variance weights was the larger fault. The same regression now also sets how much sample
  variances may differ before they are used as weights.
- **The slope is zero for Gaussian scores.** Given the shared samples it is not, and it widened
  4 of 5 shared samples from 1.13 to 1.42. Subtracting the standard error of a sample skewness leaves
  1.23. The slope points at the shared samples' error, so these designs now cover nearly always.
  Moving the other bound inward might recover width, and was not tried.
- **A forged record can be given its squared distance as its variance.** Weights by sample count
  ignore variances, and the outlier would read as skewness. Lowering its discount works under both
  weightings. Leveling then handed the weight back among six workers (19 times too wide), so it is
  now rejected if it moves the estimate by more than the margin.
- **The majority of workers can be counted before merging exact clones.** 100 clones then absorbed
  any worker close to them.
- **A threshold of 0.1 standard errors is harmless.** Estimates 0.70 and 0.71 at precision 100 are
  exactly on it, and fell on either side after a shift.

## Left as it is

32 designs still cover too little.

- **A dominant worker with a small error of its own** (12 designs). The records are distributed
  almost as without the error, so no rule has both nominal coverage there and a width near the
  oracle's without it.
- **Weak undeclared sharing** (12), for the same reason.
- **Two forgeries, or one that is only 300 times too precise** (5). They cannot be told from precise
  workers.
- **One skewed record** (2). Its mean and variance do not show the skewness, and assuming scores in
  [0, 1] would stop the result from following a shift.
- **Clones with a noise of 0.3 standard errors** (1). A cluster-robust variance with the evidence
  overlap as its kernel might cover them, and was not tried.

Quantiles were already rounded to 32 bits. The Clopper-Pearson bound was rounded inward, and is now
rounded outward.
