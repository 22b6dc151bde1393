# Reconciliation kept disqualified holders in place of suspended ones

**Found by** a model that tested restores.

**Symptom.** 120 of 360 repaired pieces were not listed again, because their nodes were suspended and the earlier, disqualified holders still answered.

**Cause.** Only a healthy node could replace a holder whose piece verified.

**Fix.** A slot goes to the better holder: healthy, then retrievable, then any that has not left for good.

**Test.** `TestSlotGoesToTheBetterOfTwoHolders`.
