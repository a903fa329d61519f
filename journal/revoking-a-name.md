# Revoking a name with no clock

## The problem

The offline authority revoked the service's phones by name and date. Its clock and the token's had to agree (684). What a service
had retired ended with that service or its authority (683, 685).

## Options

| Which keys does a revocation cover? | Verdict |
| --- | --- |
| Those that started before its date | What 0.7.0 did. |
| Those in a copy's register when it first sees it | Not enough. A copy that hears late would retire the rider's new key, and a lost register knows none. It serves only for 0.7.0's certificates. |
| Those whose certificate names an earlier revocation, or none | Chosen. Each name's revocations have rising numbers, and the service writes the last that it knows into the certificate. |

Nothing can tell a slow clock from a `delegation` that was copied late. So a key that is enrolled between the command and the copy is
revoked too. That costs a rider another key, where the other choice would leave a stolen phone in.

## What a new service inherits

| From | What | Why |
| --- | --- | --- |
| Its `delegation` | Every mark ever revoked, and the authority's own phones | Bans, lapsed certificates and reinstalls |
| The old folder beside its own | Each phone's name and key | Reinstalls while both authorities are trusted |
| The boxes | Signed lists of the keys that were retired for good | The old machine may be lost, or a thief's |
| A phone with a token | Its last certificate | A key that was revoked when no service knew it |

A key that a revoked service had only replaced may return with a new token, since a thief may have replaced it.

## Cost

In `bench.enrolment.rate` with 3,000 phones, on two cores of a busy machine, 0.7.0 enrolled 751 and 701 phones a second, and this code
420 and 498. How much of that is the new listener (682) was not measured. When it was released, 0.7.0 measured 1,146 to 1,186, and 184 to 257 with its own TLS.

## What the state machine found

`tests/enrolment/machine.py` runs the real commands and service through 50 random steps. With its keeper reduced to 0.7.0's
matching by key, all 16 lives failed on 0.7.0. It then found these in the new code:

- Two keys of one name that enrolled within a second had equal starts. After a lost register the older could win.
- A lost register forgot what was retired for good, so a revoked key with a token displaced the rightful one.
- A reinstall missed a key that the old authority had enrolled itself.
- A recovered authority's `delegation` was refused as older (730).

It has one copy of the service, and no upgrade. An independent test of the upgrade found two rightful keys retired (760, 763).
