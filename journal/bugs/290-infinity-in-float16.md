# Bug 290: An infinite value became a half in float16

Status: mended.

**How it showed.** By reading, while the conversion was being put into vector code. On amd64, minus infinity became -0.5. A model of differences may share a mask that has such values,
so a fetch into a float16 file would have written a wrong mask, and a submit of the right one would have been refused.

**The cause.** The conversion was written for averages of whole weights, which are finite. It turned infinity into an integer, which Go leaves to the processor.

**The fix.** Infinity and NaN have a case of their own. `TestWhatIsNotFiniteStaysSoInEveryType` fails without it.
