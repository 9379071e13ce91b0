# Keeping what the user wrote

**Problem.** A test may wait for a fault that its file has. Searches and retries dropped such faults, and set the date
back, so a sound program could fail what they reported. A tester, a model, showed three ways.

**A search's shrinks.** One design keeps written faults in a part of the plan that no edit sees. But an edit must see
them, or it could make a random fault overlap a written one. So they stay in the plan, and the shrink's bounds say that
they are fixed. No drop or shortening names one, and every edit that moves faults already has to pass those bounds.
`lockstep shrink` has bounds that fix nothing. `why` still drops later faults for one of its two curves, which is the
question that it answers.

**A retry's aimed runs.** There were three options for the written faults that were due after the failure.

- Count only the original failure in runs that lack them. But a test may fail in the very same words for their lack.
- Aim them like the others. Their only cues are the failed run's last lines, which a fix does not print.
- Add them at their own times, delayed as much as any aimed fault was, so that the order stays. This was built.

Optional faults are left to the whole plan. One that never comes would keep the others from being shifted.

**The date.** Giving the later date only to the new programs would call a bug fixed that depends on the date. So both get
it.

**Costs.** Findings are longer. In a plan with no random faults the later ones move with the rest, which leaves shifts
less room. The old programs no longer run at their failure's date, so they may fail less often, or with an expired
certificate. That gives no verdict, and never a wrong one.
