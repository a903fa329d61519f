# Bugs

One file for each bug found since 0.5.0: who found it, how it showed, its cause, the fix, what that
cost, what failed, and its test. A bug with several causes may have a file for each. Those that are still open are
among the [known issues](../../README.md#known-issues), and those that no design can mend among the [limits](../../docs/limits.md).

A *script* is an independent tester's own reproduction on real processes. The scripts are not part of the project.

| Bug | What went wrong | Status |
| --- | --- | --- |
| [1](01-deleted-log.md) | Trips were acknowledged into a log that had been deleted | fixed |
| [2](02-old-store-under-new-log.md) | An old store had the newer log played over it | fixed |
| [3](03-bad-bit-in-the-log.md) | One bad bit in the log lost the last minute's trips | fixed |
| [04](04-erase-takes-another-road.md) | An erase took another road's trips, and left the right ones | fixed |
| [5](05-erase-command.md) | The erase command dropped or misread a filter | fixed |
| [05](05-erase-over-http.md) | An erase over HTTP ignored part of its filter | fixed |
| [05](05-times-of-an-erase.md) | An erase misread its times | fixed |
| [6](06-restore-erases-twin.md) | An erase that was done again took equal trips too | fixed |
| [07](07-two-map-changes.md) | Two harmless changes of map set every trip aside | fixed |
| [8](08-no-warning-after-erasing-all.md) | A copy from before `erase --everything` lost trips with no warning | fixed |
| [9](09-analyze-called-damage.md) | A sound store was called damaged after `ANALYZE` | fixed |
| [10](10-ids-chosen-by-apps.md) | Forked workers got the answer to another worker's question | fixed |
| [10](10-reply-repeated-by-id.md) | A hub repeated a reply by its id alone, whatever the road | fixed |
| [11](11-old-map-answers-for-another-road.md) | A node on another map answered, or was answered, for the road that had the id there | fixed |
| [12](12-failed-read-in-reload.md) | One failed read during a reload gave every road another's time | fixed |
| [13](13-other-carriageway.md) | A road's trips were published for the opposite carriageway | fixed |
| [14](14-queued-across-reload.md) | Trips that waited for the store were tied to the wrong road by a reload | fixed |
| [15](15-same-size-map.md) | `reload` kept the old map if size and file time were the same | fixed |
| [16](16-silent-misreads.md) | `1_5` was read as 15, and rows under a second header by the first | fixed |
| [17](17-retry-gets-a-conflict.md) | A retry got 409 if its time had over six decimals | fixed |
| [17](17-twice-after-new-ids.md) | After new ids, a longer export counted every trip twice | fixed |
| [18](18-jam-taken-for-walks.md) | A road that is jammed on most days got its empty-day time | limit |
| [19](19-no-stops-taken-for-none.md) | An expert or an hour with no `stops` was taken to have seen none | fixed |
| [20](20-clock-was-ahead.md) | Trips stored while the clock was ahead outweighed all others for good | fixed |
| [21](21-equal-trips-one-draw.md) | Equal trips shared one draw in the sample | fixed |
| [22](22-never-asked-again.md) | After one missed ask, a phone was never asked for an opinion again | fixed |
| [23](23-trip-hides-a-label.md) | A trip that leaned on a labelled hour had no label | fixed |
| [24](24-roadworks-unseen.md) | On 2 to 3% of roads a doubling was unseen after 16 trips | fixed |
| [25](25-only-four-are-heard.md) | Only the four most confident experts were heard | fixed |
| [26](26-stops-on-a-route.md) | Lights and a ferry gave a time that no trip takes, and a night got the rush through `stops` | fixed |
| [27](27-one-day-counts-as-many.md) | One morning alone gave a `count` of 96 | fixed |
| [28](28-restarted-experts-hide-offers.md) | Experts that came back with less hid the offers that their cut-off held back | fixed |
| [29](29-expert-wakes-from-sleep.md) | An expert whose device had slept was unheard for up to 28 s after waking | fixed |
| [30](30-deputy-with-old-map.md) | A deputy with the old map said `unknown` for roads that had an expert | fixed |
| [31](31-large-summary-from-old-map.md) | A summary of over 64 KB from another map lost offers for good | fixed |
| [32](32-box-configured-as-phone.md) | A fog certificate with no `kind` gave a node that was ready and unheard | fixed |
| [33](33-revoked-box-vouches.md) | A revoked box went back to vouching for its own answers | fixed |
| [34](34-round-trip-of-zero.md) | A round trip measured as 0 made a phone's node spin for good | fixed |
| [34](34-timer-set-for-now.md) | A waiting question's timer was set for the present moment, again and again | fixed |
| [35](35-paused-node-freezes-app.md) | A paused node froze the app's event loop for good | fixed |
| [36](36-blocking-client-hangs.md) | `BlockingClient` never returned after a close or a fork | fixed |
| [37](37-second-loop-and-callbacks.md) | A `Client` never replied on a second loop, or after a callback was cancelled | fixed |
| [38](38-blocked-log.md) | A stalled reader of the log froze the node | fixed |
| [39](39-home-road-published.md) | The rider's home road was published | fixed |
| [40](40-metrics-time-legs.md) | A phone's `/metrics` timed each leg of a trip under way | fixed |
| [41](41-private-area-dropped.md) | `private --add` dropped an area | fixed |
| [42](42-controls-undone.md) | Confirmed controls were undone | fixed |
| [43](43-abandoned-call.md) | An abandoned call undid a later one | fixed |
| [43](43-erase-overtakes-trips.md) | An erase overtook observations that had come before it | fixed |
| [44](44-erase-leaves-trips.md) | An erase left trips behind | fixed |
| [44](44-erased-held-leg.md) | An erased leg's times stayed in the record of its held-back trip | fixed |
| [45](45-opinions-outlive-a-restart.md) | Erased opinions shaped replies for up to 47 s after a quick restart | fixed |
| [46](46-new-ids-publish-one-trip.md) | A map with new ids published the one trip that was waiting | fixed |
| [46](46-walks-make-up-steps.md) | Two walks let one drive move an answer, and walks swelled `count` | fixed |
| [47](47-jam-and-midnight.md) | A jam showed a trip under way, and midnight placed one | fixed |
| [48](48-suspend-waits.md) | `--suspend` waited behind another control | fixed |
| [49](49-signs-of-a-proxy.md) | A proxy was known by only two headers | fixed |
| [50](50-revoke-after-recover.md) | After a restore, `ca revoke NAME` said "Revoked" and revoked nothing | fixed |
| [51](51-new-authority-readmits.md) | A device that was revoked while the authority was being replaced got back in | fixed |
| [52](52-file-copied-during-start.md) | Credentials that were copied in during a start were never loaded | fixed |
| [53](53-relay-admits-revoked.md) | A relay that stepped up as a hub admitted revoked phones | fixed |
| [54](54-revocation-on-full-disk.md) | A revocation that was heard on a full disk was never saved | fixed |
| [55](55-restored-authority-unseen.md) | A restored authority was not seen as a copy | fixed |
| [56](56-recover-retires-rekeyed-box.md) | `ca recover` retired a running box that had got a new key | fixed |
| [57](57-killed-ca-calls-itself-a-copy.md) | A killed `ca` command made the authority call itself a copy | fixed |
| [58](58-resting-runner-up.md) | When a road's six experts leave, resting phones cannot be recalled | fixed |
| [59](59-full-expert-gives-way-to-poor-answers.md) | One van that was the expert in many zones left most answers poor | fixed |
| [60](60-volunteers-behind-the-box.md) | Volunteers that reached only the box could not be asked | fixed |
| [61](61-lost-experts-refuse-the-road.md) | Lost experts had a road refused, and hid `nearby` | fixed |
| [62](62-false-answer-at-a-box-s-address.md) | Whatever answered pings at a missing box's address made phones label without end | fixed |
| [63](63-first-box-needed.md) | A network that had grown needed its first box for ever | limit |
| [64](64-best-confidence-and-short-leases.md) | Labels lacked `best_confidence`, and disputed answers ignored `lease_ms` | fixed |
| [65](65-summary-too-large-to-deliver.md) | A box with 760,000 contexts never delivered them | fixed |
| [66](66-uplink-fails-over.md) | A node with two uplinks was cut off for good when one went down | fixed |
| [67](67-dead-lan-mutes-the-box.md) | A LAN that lost its link muted the whole box | fixed |
| [68](68-embedded-node-stays-down.md) | An embedded node failed after the main thread's end, after a fork, and on uvloop | fixed |
| [69](69-new-port-and-url-path.md) | The client did not follow its node, and `ask` dropped a URL's path | fixed |
| [70](70-far-node.md) | Over a real network the client missed replies that used their deadline | fixed |
| [71](71-observe-holds-up-others.md) | `observe` made other calls late, or fail | fixed |
| [72](72-large-trips.md) | Trips within the limits overran their deadline, and stalled a box | fixed |
| [73](73-no-start-on-full-disk.md) | The node did not start on two kinds of full disk | fixed |
| [74](74-init-dropped-and-sighup.md) | `init` was acknowledged and dropped, and SIGHUP killed a starting node | fixed |
| [75](75-small-mtu-after-joining.md) | A small MTU was never reported once a phone had a ticket | fixed |
| [76](76-check-passes-false-replies.md) | `lab check` passed false replies | fixed |
| [77](77-check-fails-sound-runs.md) | `lab check` called sound runs broken | fixed |
| [78](78-console-misleads.md) | The console misled | fixed |
| [79](79-failing-schedules.md) | Four random schedules failed, and nobody had traced them | limit |
| [80](80-erased-trips-in-the-spread.md) | Erased trips stayed in the usual spread until midnight | fixed |
| [80](80-routes-of-few-trips.md) | A route's interval held few trips where its riders had few | limit |
| [81](81-restore-forgets-suspension.md) | A restore forgot a suspension | fixed |
| [81](81-two-timers.md) | Two timers left running are read as a ferry | limit |
| [82](82-untraced-findings.md) | Findings that nobody had traced | limit |
| [83](83-busy-and-labels-linger.md) | Refusals outlast a flood, and labels outlast a few quick restarts | fixed |
| [84](84-loosened-checks.md) | The schedules hid breaches, and tests were loosened after they failed | partly fixed |
| [85](85-labels-assumed-away.md) | Labels go missing in the cases that the model check assumes away | limit |
| [86](86-box-never-heard-of.md) | A phone cannot find a box that was added or moved while it was cut off | limit |
| [87](87-late-in-a-stall.md) | A process that gets no processor time replies late | limit |
| [88](88-what-a-reader-works-out.md) | A reader can name homes, join aliases, and time a trip from two answers | limit |
| [89](89-documents-disagree.md) | The documents disagreed with each other and with the product | fixed |
| [90](90-backend-signs-with-old-key.md) | A running backend went on signing with the old key after the authority was replaced | fixed |
| [91](91-restore-undoes-lapsed-revocation.md) | A restore undid a revocation whose certificate had since expired | fixed |
| [92](92-revoked-relay-unknown-to-phones.md) | After `ca recover`, phones were not told that a promoted relay was revoked | fixed |
| [93](93-roles-of-hubs-after-recover.md) | After `ca recover`, the authority took relays for boxes, and boxes for relays | fixed |
| [94](94-recover-keeps-revoked-box.md) | A box that was revoked by `--key` before `ca recover` stayed on the list | fixed |
| [95](95-reload-takes-expired-certificate.md) | `reload` replaced a valid certificate with an expired one | fixed |
| [96](96-list-loaded-into-revoked-box.md) | The list of hubs did not spread from the box that it revoked | fixed |
| [97](97-newer-store-undoes-controls.md) | The store from before a restore undid later controls | fixed |
| [98](98-new-map-shows-erased-trips.md) | A new map put the trips of a waiting erase back on offer for a moment | fixed |
| [99](99-upgrade-moves-private-area.md) | An upgrade that came with a new origin published a private road | fixed |
| [100](100-upgrade-with-new-origin.md) | An upgrade that came with a new origin set every trip aside | fixed |
| [101](101-autumn-trip-shows-at-once.md) | A fresh trip was on offer 4 s after its end, in autumn's repeated hour | fixed |
| [102](102-trip-across-a-clock-change.md) | A drive across a change of the clocks was taken for two | fixed |
| [103](103-erase-in-the-repeated-hour.md) | An erase in autumn's repeated hour took trips outside its period | fixed |
| [104](104-import-shows-home.md) | An import published the rider's home road for a moment | fixed |
| [105](105-cancelled-close.md) | A cancelled close let two stores use one folder | fixed |
| [106](106-comments-misread.md) | Rows that were commented out were stored, and a quote in a comment stopped the import | fixed |
| [107](107-rows-between-quotes.md) | Two ditto marks dropped the rows between them | fixed |
| [108](108-half-written-line.md) | A log's half-written last line was stored | fixed |
| [109](109-walks-and-a-drive.md) | A few walks and one or two drives published a time that nobody drives | fixed |
| [110](110-long-erase.md) | The client gave up on an erase after 300 s | fixed |
| [111](111-root-makes-the-token.md) | A command run as root made the token, and the node could not start | fixed |
| [112](112-other-calendar-or-zone.md) | Nothing noticed a node with another `time_zone`, `weekend` or `holidays` | fixed |
| [113](113-corrected-time-zone.md) | After `time_zone` is corrected, trips stay in the wrong hour | limit |
| [114](114-past-holiday.md) | A past holiday moved two answers by one trip | fixed |
| [115](115-erased-trips-imported-again.md) | Erased trips come back with a longer export | fixed |
| [116](116-short-row.md) | A row that lacked a cell took the next column's | fixed |
| [117](117-map-on-disk.md) | `observe` judged rows by a map that the node had not loaded | fixed |
| [118](118-long-cell.md) | A cell of over 131,072 characters stopped an import | fixed |
| [119](119-range-as-offset.md) | A range of over two hours was read as an offset from UTC | fixed |
| [120](120-slow-summary-vouched-past.md) | Hubs vouched past a large summary that was still on a phone's link | fixed |
| [121](121-idle-expert-keeps-dead-links.md) | An idle expert kept its links to homes that had crashed and were back | fixed |
| [122](122-nat-trial-never-ends.md) | An expert with one home does not learn its NAT while it is asked often | fixed |
| [123](123-runner-up-passed-over.md) | A runner-up that had once missed an ask was passed over when the best expert died | fixed |
| [124](124-full-expert-called-timeout.md) | Questions beyond an expert's capacity were refused as `timeout` | fixed |
| [125](125-nat-of-16-s.md) | A NAT that remembers for 16 s passed the trial of an 18 s period | fixed |
| [126](126-false-breaks.md) | With a third of the boxes missing, a phone's labels outlasted its restart by minutes | fixed |
| [127](127-list-falls-back-at-last-step.md) | Labels never ended if the old authority signed a list while it was being replaced | fixed |
| [128](128-reload-skips-the-map.md) | `reload` skipped a good map if the credentials were unusable | fixed |
| [129](129-failed-read-deletes-the-log.md) | One failed read during the upgrade deleted acknowledged trips | fixed |
| [130](130-copy-from-a-lost-folder.md) | A copy from before the data folder was lost undid later erases, and drew new ends | fixed |
| [131](131-area-by-old-coordinates.md) | An erase by area took trips by another map's coordinates | fixed |
| [132](132-erase-after-a-restore.md) | An erase after the data folder was restored missed trips that came back later | fixed |
| [133](133-returning-road-moves-by-one.md) | One trip moved an answer when its road returned to the map | fixed |
| [134](134-upgrade-sets-kept-trips-aside.md) | The upgrade set aside trips that 0.5.0 had kept | fixed |
| [135](135-large-erase-on-a-full-disk.md) | On a full disk, an erase of thousands of roads failed | fixed |
| [136](136-hole-in-the-fingerprints.md) | A later erase hid that earlier fingerprints were gone | fixed |
| [137](137-failed-read-called-damage.md) | One failed read had a sound store called damaged | fixed |
| [138](138-journal-bit-flip.md) | A bad bit in the journal, after a kill inside a commit, can stop the store from opening | fixed |
| [139](139-first-id-after-the-upgrade.md) | An erase by its first id misses a trip that 0.5.0 gave a source | fixed |
| [140](140-doubted-roads-vouched-past.md) | Offers for roads in doubt were dropped in silence, and hubs vouched past them | fixed |
| [141](141-one-way-road-match.md) | A road matched from the old map to the new but not back, and hubs vouched past its expert | fixed |
| [142](142-lengths-rollout-hides-experts.md) | A map that corrected lengths hid experts while it rolled out | fixed |
| [143](143-busy-expert-refuses-other-roads.md) | One busy expert made a phone refuse questions about other roads | fixed |
| [144](144-old-queue-outlasts-new-riders.md) | Three riders who agreed on 45 s could not dispute an old expert's 134 s | fixed |
| [145](145-walk-there-and-back.md) | A walk there and back was published as the road's time | fixed |
| [146](146-clock-behind.md) | A boot with the date behind brought back a road's old time | fixed |
| [147](147-abandoned-call-and-a-fork.md) | An abandoned call still undid a later one, if the app had forked | fixed |
| [148](148-further-header-like-a-comment.md) | A further header that starts with `# ` was skipped | fixed |
| [149](149-bad-row-before-a-reload.md) | While a new map waited for its reload, one bad row stopped an import | fixed |
| [150](150-sound-logs-refused.md) | Logs that 0.5.0 imported whole lost most of their rows | fixed |
| [151](151-observe-of-a-live-buffer.md) | `observe` of a deque raised if another task added to it | fixed |
| [152](152-retry-across-the-upgrade.md) | A trip that 0.5.0 stored with nine decimals got 409 when it was sent again | fixed |
| [153](153-long-tests-of-the-first-fixes.md) | Two fixes broke the lab | fixed |
| [154](154-old-certificate-ended.md) | During a replacement, `ca revoke` missed a device whose old certificate had ended | fixed |
| [155](155-restore-during-replacement.md) | After a restore during a replacement, a revoked device got back in at the last step | fixed |
| [156](156-late-boxes.md) | Boxes that were installed a month after their enrolment got no 31 days | fixed |
| [157](157-dead-link.md) | A link to nowhere in `credentials` hid every later change | fixed |
| [158](158-closed-standard-error.md) | With standard error closed, the log went into another file | fixed |
| [159](159-erase-by-an-unsaved-map.md) | An erase that waited on a full disk took another road's trips after a restart | fixed |
| [160](160-erase-after-a-lost-folder.md) | An erase after the data folder was lost was undone by a copy of the store | fixed |
| [161](161-moved-folder-stops-sharing.md) | A folder that had once been moved stopped sharing after an erase had waited | fixed |
| [162](162-header-misread.md) | Rows were read by a header that was not theirs | fixed |
| [163](163-retry-rounded-to-a-millisecond.md) | A retry across the upgrade got 409 if 0.5.0 had rounded its time up to a millisecond | fixed |
| [164](164-two-directions-in-doubt.md) | Of two offers in doubt for one road, the later hid the better | fixed |
| [165](165-offers-in-doubt-fill-the-row.md) | Offers from phones with the old map held back an updated phone's | fixed |
| [166](166-deputy-vouches-past-a-dispute.md) | A deputy vouched for an answer that was known to be disputed | fixed |
| [167](167-unreadable-avoid.md) | An asker could send a query that no hub could read | fixed |
| [168](168-falling-list-number.md) | A zone did not catch up after the list's number had fallen | fixed |
| [170](170-waiting-erase-in-an-old-copy.md) | An erase that waited took another road's trips from an older copy of the store | fixed |
| [171](171-folder-returns-after-controls.md) | An erase or a suspension was undone when the data folder itself came back | fixed |
| [172](172-failed-read-while-running.md) | One failed read in a running node had a sound store called damaged | fixed |
| [173](173-sourced-log-after-new-ids.md) | A log with a source and no ids was stored twice after its roads had new ids | fixed |
| [174](174-larger-copy-hides-a-loss.md) | Trips that were lost to an older, larger copy of the store drew no warning | fixed |
| [175](175-moved-onto-a-full-disk.md) | A folder that was moved onto a full disk stopped sharing after an erase had waited | fixed |
| [176](176-erase-with-no-stamp.md) | With a new folder and new credentials, an old store undid an erase | fixed |
| [177](177-upgrade-with-a-new-map.md) | An upgrade that came with a new map set every trip aside | limit |
| [178](178-two-maps-on-a-full-disk.md) | Two maps on a full disk, and then a restart, set every trip aside | fixed |
| [180](180-queue-in-a-long-history.md) | A queue was taken for walks once a device had 65 days of trips | fixed |
| [181](181-clock-weeks-ahead.md) | Trips from a clock that was weeks ahead hid a change | fixed |
| [182](182-three-riders-excused-by-luck.md) | Three riders were each excused by the same luck | fixed |
| [183](183-uneven-waits-taken-for-walks.md) | A crossing with very uneven waits was dropped as walks | fixed |
| [184](184-walks-off-the-map.md) | Walks made up a step while their road was off the map | fixed |
| [185](185-commented-header-again.md) | Rows were still read by a header that was commented out | fixed |
| [186](186-long-routes-in-aarhus.md) | Routes of ten legs in Aarhus erred more than in 0.5.0 | limit |
| [190](190-moved-road-hidden-in-rollout.md) | While a map that moves a road rolls out, its old experts can hide a new one | fixed |
| [191](191-rebuilt-road-withheld-from-its-keeper.md) | While new lengths rolled out, an agent withdrew an offer from a keeper that it had no link to | fixed |
| [192](192-rollout-drops-offer-under-older-ids.md) | While new lengths rolled out, offers under older ids were dropped | fixed |
| [193](193-overtaken-reply-stands.md) | An expert's reply that a newer one had overtaken stood as its opinion | fixed |
| [194](194-neighbours-turn-an-unchanged-road.md) | An unchanged road got the other direction's answer when roads beside it were split | fixed |
| [195](195-one-dead-box-ties-the-calendar.md) | With one box of three in another time zone, the death of another refused every question | fixed |
| [196](196-shifted-ids-on-a-resurveyed-grid.md) | On a nearly even grid, shifted ids and a new survey gave the next street's answer | fixed |
| [197](197-some-junctions-renumbered.md) | If under half of the junctions had new ids, their two-way streets were refused | fixed |
| [198](198-calendar-checked-late.md) | A box in another time zone answered for another hour for seconds after each start | fixed |
| [199](199-one-road-doubts-a-new-origin.md) | One road that met another by chance put a new origin in doubt | fixed |
| [200](200-erase-on-another-map.md) | A new agent did not withdraw what a phone with another map had erased | fixed |
| [201](201-goodbye-missed-by-agent.md) | A suspended phone shaped replies for 40 s if its agent missed the goodbye | fixed |
| [202](202-notice-of-restart-lost.md) | Word of a wipe was lost in a blip of the old agent's | fixed |
| [203](203-probe-void-after-a-stall.md) | A wiped phone shaped replies for 17 s if its old agent stalled | fixed |
| [204](204-restarted-expert-refuses.md) | A restarted expert refused half of its questions | fixed |
| [205](205-throttle-never-lets-go.md) | A phone went on refusing an app that asks in bursts | fixed |
| [210](210-one-device-pooled-twice.md) | One device counted twice in a consensus | fixed |
| [211](211-straggling-ask.md) | The checker blamed a repeat that had joined a straggling ask | fixed |
| [212](212-paused-agent-pools-a-wiped-phone.md) | A box that woke from a long pause pooled a wiped phone's opinion | fixed |
| [213](213-alias-met-in-another-zone-first.md) | The checker sometimes missed an alias that linked two zones | fixed |
| [220](220-restored-successor-readmits.md) | A restore of the successor let a revoked device back in at the last step | fixed |
| [221](221-retired-authority-taken-for-successor.md) | `ca recover` took a retired authority for a successor | fixed |
| [222](222-retirement-from-the-retired-box.md) | A retirement did not spread from the retired box, if that started with it | fixed |
| [223](223-wipe-during-replacement.md) | During a replacement, a wiped box could not join after the guide's revocation | fixed |
| [224](224-list-falls-below-what-phones-heed.md) | After a replacement's last step, phones labelled every answer without end | fixed |
| [225](225-only-box-wiped-before-late-boxes.md) | A wipe of the only box undid the fix for boxes that are installed late | fixed |
| [230](230-sound-rows-taken-for-erased.md) | An import left out rows that were never erased | fixed |
| [231](231-erased-trips-in-free-pages.md) | An erased road's trips stayed readable after a commit was undone | fixed |
| [232](232-waiting-erase-misses-a-returning-store.md) | An erase that waited missed a store that came back | fixed |
| [233](233-killed-erase-warns-of-a-loss.md) | A kill inside `erase --everything` drew a warning of lost trips | fixed |
| [234](234-no-relay-undone.md) | `control --no-relay` was undone when the data folder returned | fixed |
| [235](235-short-damaged-log.md) | A short log that was damaged at its end had none of its good rows stored | fixed |
| [236](236-scrub-beside-another-writer.md) | The scrub damaged the store if another program committed meanwhile | fixed |
| [240](240-walker-at-the-lights.md) | Walks were published if the walker mostly waited to cross | fixed |
| [241](241-one-walk-is-a-ferry.md) | One walk was published as a long wait | fixed |
| [242](242-first-row-refuses-a-log.md) | A sound log was refused if its first row filled a seldom filled column | fixed |
| [243](243-other-comment-marks.md) | Rows were read by a header that was commented out with another mark | fixed |
| [244](244-misdated-trips-come-back.md) | Trips from a clock that was ahead turn an answer back when their dates come | limit |
| [245](245-disputed-at-lights.md) | Honest answers are often disputed on roads with a light | limit |
| [246](246-upgrade-forgets-a-waiting-trip.md) | One trip moves an answer when a road that 0.5.0 set aside returns | fixed |
| [247](247-ferry-at-walking-pace.md) | A ferry's waits at walking pace are taken for walks | limit |
| [250](250-refusals-bring-more.md) | One refused row got most of a sound log refused | fixed |
| [251](251-comment-after-a-byte-order-mark.md) | Rows were read by a header that was commented out after a byte-order mark, or with a word | fixed |
| [252](252-walker-with-long-waits.md) | Walks are published if the walker's waits average over 2 minutes | fixed |
| [253](253-second-calendar-and-new-map.md) | A future holiday that comes with an added road moves answers by one trip | fixed |
| [260](260-junction-ids-shift-by-a-block.md) | Shifted junction ids gave the next street's time | fixed |
| [261](261-junctions-trade-ids.md) | A street whose two junctions traded ids got the other direction's time | limit |
| [262](262-reload-forgets-an-absent-box.md) | A new map forgot the absent box that broke a tie of calendars | fixed |
| [263](263-only-box-restored-before-late-boxes.md) | A restore of the only box undid the fix for boxes that are installed late | fixed |
| [270](270-new-origin-and-new-junction-ids.md) | A new origin with new junction ids lost every road | fixed |
| [271](271-service-road-taken-for-the-main-one.md) | A service road between the same junctions was taken for the main one | fixed |
| [272](272-a-map-with-no-id-or-origin-in-common.md) | Offers from a map with no id or origin in common were dropped, and poorer answers had no label | fixed |
| [273](273-a-survey-turned-a-short-street.md) | A survey gave a short street's two directions each other's trips | fixed |
| [274](274-a-closed-road-set-a-crescent-aside.md) | Under new ids, closing a road set aside the crescent beside it | fixed |
| [275](275-a-map-in-doubt-stalled-a-box.md) | One phone whose map was in doubt stalled a box for 7 to 13 s | fixed |
| [276](276-an-erase-left-road-ids-after-a-holiday.md) | After a past holiday, an erase left the erased roads' ids in the store | fixed |
| [277](277-a-stray-road-spoiled-a-change-of-coordinates.md) | One road at 0,0 spoiled a change of coordinates | fixed |
| [278](278-a-loose-fit-filed-offers-anywhere.md) | A fit that was out by kilometres filed offers under roads that nobody had driven | fixed |
| [285](285-a-receipt-had-a-field-that-apps-did-not-expect.md) | A receipt had a field that apps did not expect | fixed |
| [286](286-an-erase-damaged-a-store-with-auto-vacuum.md) | An erase damaged a store on which `auto_vacuum` was set | fixed |
| [287](287-rows-were-taken-for-another-roads-trips.md) | After new ids, a road's rows were dropped as repeats of another road's trips | fixed |
| [288](288-a-source-given-between-two-maps-counted-twice.md) | A log that got its source between two maps with new ids counted twice | fixed |
| [289](289-a-large-commit-was-held-whole-in-memory.md) | A large commit was held whole in memory | fixed |
| [290](290-a-column-of-text-was-taken-for-a-measure.md) | Short rows were refused under a column named `district` or `account` | fixed |
| [291](291-ids-written-as-fractions-counted-twice.md) | An export that wrote its ids as `1.0` counted every trip twice | fixed |
| [292](292-one-road-under-two-maps-made-a-trip.md) | After a new map, passes of one road were taken for a trip | fixed |
| [293](293-controls-outgrow-their-room.md) | On a full disk, controls outgrew the room kept for them | fixed |
| [294](294-erase-on-a-locked-store.md) | An erase on a locked store failed, and was carried out later | fixed |
| [295](295-commented-row-stored.md) | A row that was commented out with no space was stored | fixed |
| [296](296-missed-erase-takes-later-trips.md) | An erase that a store had missed took the trips that it got later | fixed |
| [297](297-old-copy-erases-a-newer-ones-trips.md) | An erase that an old copy caught up on took a newer copy's trips | fixed |
| [298](298-rows-in-two-maps-ids-count-twice.md) | Rows in the ids of two maps were stored again, on other roads | fixed |
| [299](299-erase-needs-twice-the-store.md) | Erasing one road needed twice the store's size free | fixed |
| [315](315-late-copy-of-an-ask.md) | A copy of an ask that was held up for over 5 s visited its expert again | fixed |
| [316](316-one-chunk-a-resend.md) | At heavy loss, a few small messages crossed a link one resend at a time | fixed |
| [317](317-no-relay-after-a-newer-map.md) | No relay took over if the last box had a newer map, and every question was refused | fixed |
| [318](318-late-reply-as-a-repeat.md) | A late reply was given to its own question as a repeat that was 1.5 s old | fixed |
| [319](319-a-keeper-that-slowed-unseen.md) | A hub turns to a keeper that has become slow, and half a second of questions time out | fixed |
| [320](320-a-later-loss-recalls-nobody.md) | After recalled phones leave, the next resting phone is sometimes not recalled | fixed |
| [321](321-labels-after-two-erasures.md) | After two restarts with erasures, every answer on an expert's former roads was labelled | fixed |
| [330](330-sparse-map-doubted.md) | A device whose map lacked many roads, and had moved, went unheard | fixed |
| [340](340-app-gives-up-its-rights.md) | A client stopped working once its app gave up its rights | fixed |
| [341](341-short-deadline-in-a-burst.md) | One short deadline in a burst had the rest refused unsent | fixed |
| [342](342-question-of-a-dropped-client.md) | A question was refused if the app dropped its client | fixed |
| [343](343-observation-with-a-repeated-key.md) | An observation with a repeated key was stored | fixed |
| [344](344-chunked-suspension-waits.md) | A suspension with a chunked body waited for a long erase | fixed |
| [345](345-short-deadlines-after-a-burst.md) | Short deadlines stayed refused after a burst | fixed |
| [346](346-expert-restarts-twice.md) | An expert that restarted twice had others' answers labelled | fixed |
| [355](355-wrong-box-leads-alone.md) | With the other boxes down, one box with wrong settings set the city's calendar | fixed |
| [356](356-harmless-differences-split-the-vote.md) | Harmless differences split the boxes' vote on the calendar | fixed |
| [357](357-zone-name-that-a-phone-lacks.md) | A phone that did not know the boxes' name for its own clock withheld everything | fixed |
| [358](358-odd-calendar-stalls-a-box.md) | A box whose calendar differed stalled on each large publication | fixed |
| [359](359-new-authority-during-the-upgrade.md) | The upgrade's steps did not say to leave the authority alone | fixed |
| [360](360-two-forms-of-an-id-in-one-call.md) | Ids `1` and `1.0` counted twice if they came in one call | fixed |
| [361](361-missed-erase-between-two-maps.md) | A missed erase was dropped if the map changed before it and after | limit |
| [362](362-suspension-after-a-wipe.md) | A suspension given after a wipe did not outlast a restore | fixed |
| [370](370-relay-with-another-map-steps-up.md) | A relay with another map stepped up in a short cut, and every answer was then labelled for minutes | fixed |
| [371](371-retired-boxes-go-on-voting.md) | Retired boxes went on voting at the one box that was left | fixed |
| [372](372-old-votes-overrule-a-new-holiday.md) | A box that was off during a rollout went by a calendar that no node had | fixed |
| [374](374-upgrade-step-for-hash-rows.md) | The upgrade steps did not say that rows such as `#late,...` are now refused | fixed |
| [375](375-a-stopped-keeper-forgot-its-agents.md) | A runner-up was missed for over a minute if its keeper had stopped earlier | fixed |
| [376](376-box-outside-the-roster.md) | A phone that can reach only a box outside its roster is missed, with no label | limit |
| [377](377-a-relay-stayed-a-hub-by-itself.md) | A relay with an old map stayed a hub by itself, or made every volunteer retire | fixed |
| [380](380-lights-on-unknown-legs.md) | Unknown short legs made a route's interval far too wide | fixed |
| [381](381-occasional-jams-taken-for-walks.md) | A driver's occasional jams were taken for walks more often than in 0.5.0 | limit |
| [382](382-filled-legs-leap-on-the-hour.md) | A trip's time leapt on the hour if some legs were filled from the map | fixed |
| [383](383-lights-of-four-trips.md) | Routes over lights known from four trips were quicker than in 0.5.0 | fixed |
| [384](384-ordinary-routes-too-wide.md) | An ordinary route's interval is wider than promised | limit |
| [390](390-a-wiped-box-keeps-its-place-in-the-consensus.md) | A wiped box kept its place in the consensus | fixed |
| [391](391-a-restarted-hub-clears-a-suspicion.md) | A hub restarted as the keepers came back from a short cut, and poor answers had no label | fixed |
| [392](392-relays-with-another-map-are-no-standbys.md) | A relay with another map was no standby, so it never took over | fixed |
| [393](393-a-slow-expert-is-given-up-early.md) | An expert on a slow link was given up long before the deadline | fixed |
| [394](394-a-volunteer-drops-the-boxes-calendar.md) | A volunteer that could not reach a box dropped the city's calendar | fixed |
| [395](395-a-rolled-back-box-keeps-its-vote.md) | A box that was rolled back to 0.5.0 kept its vote on the calendar | fixed |
| [396](396-a-first-question-about-the-wrong-today.md) | A phone with another time zone got the wrong day's answer to its first question | fixed |
| [397](397-relays-with-several-other-maps.md) | Relays with other maps still made all answers labelled after a cut | fixed |
| [398](398-opinions-that-could-not-be-demanded.md) | After a cut, rare questions can go on leaving a new offer out of the consensus | fixed |
| [399](399-a-lost-run-hides-an-opinion.md) | An ask of a device's lost run hid the opinion of its present one | fixed |
| [400](400-homes-that-die-in-a-short-cut.md) | A poor answer can lack its label after a short cut in which the homes die | fixed |
| [401](401-dead-homes-named-again.md) | An expert that had found a new home named its dead ones again | fixed |
| [402](402-homes-left-and-not-reported.md) | An expert left the homes that it had reported, and did not say so | fixed |
| [403](403-a-volunteer-keeps-an-older-calendar.md) | While the boxes are down, a volunteer that missed a new holiday keeps its older calendar | fixed |
| [404](404-a-long-deadline-loses-the-runner-up.md) | With a deadline of 2 s, a frozen expert's roads can be refused though the runner-up is running | fixed |
| [405](405-a-backups-waiting-erase-took-later-trips.md) | A backup's waiting erase took the later trips of a newer store | fixed |
| [406](406-rows-taken-for-a-closed-roads-trips.md) | A road's rows were dropped as repeats of a closed road's trips | fixed |
| [407](407-a-log-in-whole-minutes-was-dropped.md) | After new ids, most of a log in whole minutes was dropped | fixed |
| [408](408-a-source-that-ends-with-anothers-name.md) | Two sources shared trips if one's name ended with the other's | fixed |
| [409](409-an-erase-by-id-took-a-newer-copys-equal-trips.md) | An erase by id took equal trips from a newer copy of the store | fixed |
| [410](410-an-erase-that-waited-lost-the-usual-spread.md) | An erase on a tight disk threw away the usual spread | fixed |
| [411](411-a-start-waited-for-an-erase-in-pieces.md) | A node did not start until an erase in pieces had ended | fixed |
| [412](412-a-former-installations-suspension-came-back.md) | A former installation's suspension came back at a restore | fixed |
| [413](413-a-newer-store-could-not-read-a-missed-erase.md) | After a restore, a newer store could not read an erase that it had missed | fixed |
| [414](414-a-clock-that-is-behind-turned-an-answer-back.md) | A clock that is behind turned a changed road's answer back | fixed |
| [415](415-a-log-that-got-its-source-under-new-ids.md) | A log that got its source under new ids counted twice once the first map was back | fixed |
| [416](416-autumns-hour-counted-twice-under-an-equal-offset.md) | Equal rows of autumn's repeated hour counted twice under a corrected zone | fixed |
| [417](417-a-waiting-erase-of-everything-was-dropped.md) | An erase of everything that had to wait was dropped at the next start | fixed |
| [418](418-a-longer-export-lost-its-new-rows.md) | After new ids, a longer export in whole minutes lost most of its new rows | fixed |
| [419](419-an-id-like-a-made-one-counted-twice.md) | A log with ids like `van7/9f86d081884c7d65/1` counted twice once it got a source | fixed |
| [420](420-a-retry-with-such-an-id-was-refused.md) | An exact retry got 409 if its id was like `van7/9f86d081884c7d65/1` | fixed |
| [421](421-a-missed-erase-after-a-new-origin.md) | A missed erase of a segment was dropped after a new origin | fixed |
| [422](422-gevent-clients-opened-together.md) | Under gevent, clients that were opened at the same time said that they were closed | fixed |
| [423](423-a-corrected-old-log-was-stored-twice.md) | An old log with corrected rows was stored twice after new ids | fixed |
| [425](425-a-volunteer-forgot-the-boxes-map.md) | A volunteer forgot the boxes' map | fixed |
| [426](426-a-quoted-row-that-was-commented-out.md) | A commented-out row was stored if its first cell was quoted | fixed |
| [427](427-a-service-road-got-the-main-road-s-time.md) | A main road and its service road got each other's time | fixed |
| [428](428-a-split-cell-shifted-a-row.md) | A row with a split cell was stored with its columns shifted | fixed |
| [429](429-a-map-s-short-row-was-shifted.md) | A map's row that lacked a cell was loaded with its columns shifted | fixed |
| [430](430-a-header-within-a-line.md) | A further header with no line break before it was missed | fixed |
| [431](431-an-interrupted-blocking-call-went-on.md) | An interrupted blocking call went on, and undid a later erase | fixed |
| [432](432-an-empty-notice-echoed-for-ever.md) | An empty notice of new runs was echoed for ever | fixed |
| [433](433-a-grid-that-fits-one-block-on.md) | A grid that also fits one block further on has its trips set aside | fixed |
| [434](434-many-editions-stalled-a-box.md) | With over 8 editions of the map among its phones, a box stalled again and again | fixed |
| [435](435-an-alias-that-the-phone-does-not-list.md) | A phone with another map answers under an alias that it does not list | fixed |
| [436](436-one-narrow-row-had-sound-ones-refused.md) | One row with no spare delimiter had thousands of sound rows refused | fixed |
| [437](437-a-map-with-sparse-short-rows-was-refused.md) | A map whose unnamed roads left out the last cell was refused | fixed |
| [438](438-two-roads-of-one-length.md) | Trips went to an equally long road between the same junctions | fixed |
| [439](439-an-interrupt-froze-a-blocking-client.md) | An interrupt could freeze a `BlockingClient` for good | fixed |
| [440](440-a-bypass-hid-a-closure.md) | A closed road's trips went to its service road if a bypass opened too | fixed |
| [445](445-far-trips-never-connect.md) | Over a 170 ms round trip, every trip of the Python client failed | partly fixed |
| [446](446-many-roads-at-one-time.md) | A phone took minutes to import many roads at one time, and to start again | fixed |
| [447](447-observe-with-an-unusable-map.md) | `observe` stored nothing while an unusable map lay on the disk | fixed |
| [448](448-a-second-client-under-gevent.md) | Under gevent, a second `BlockingClient` said that it was closed | fixed |
| [449](449-a-leap-over-a-road-of-no-time.md) | A trip's time leapt on the hour over a road whose free-flow time is 0 | fixed |
| [450](450-blended-stops-leapt.md) | Between two hours, the times of a leg with stops leapt, and lay beyond both hours' | fixed |
| [451](451-large-trips-over-lights.md) | Large trips over roads with lights were admitted, and failed at their deadline | partly fixed |
| [452](452-trip-quicker-than-a-leg.md) | Between two hours, a trip took half as long as one of its own legs | fixed |
| [453](453-nearby-blended-with-no-time.md) | A ferry with no free-flow time and a nearby answer of 520 s was given 2 s | fixed |
| [454](454-large-trips-over-slow-links.md) | Over a slow link, a large trip dropped all its answers | fixed |
| [455](455-uneven-riders-outweigh-a-box.md) | Two riders of three uneven trips doubled a road's time | fixed |
| [456](456-trip-drops-at-half-past.md) | A trip's time dropped when a later leg passed half past | fixed |
| [460](460-gevent-timeout-in-a-close-froze-the-app.md) | Under gevent, a timeout during a client's close froze the app at the next open | fixed |
| [461](461-a-joined-log-was-stored-again.md) | Of two stored logs that were joined, one was stored again on another road | fixed |
| [462](462-rows-with-ids-taken-for-another-roads.md) | After new ids, rows with ids of their own were taken for another road's trips | fixed |
| [463](463-a-feed-of-many-roads-lost-its-rows.md) | After new ids, a feed of many roads in whole minutes lost most of its rows | fixed |
| [470](470-feed-in-half-minutes.md) | After new ids, a feed of many roads in half minutes loses most of its rows | fixed |
| [471](471-log-that-goes-on-in-new-ids.md) | A van's log that goes on in the new ids has its old rows stored again | fixed |
| [472](472-uneven-riders-and-five-trips.md) | Two riders of three uneven trips still double a road's time, if no expert has six trips | fixed |
| [473](473-an-id-that-begins-like-a-made-one.md) | A log with ids like `9f86d081884c7d65/1` counted twice | fixed |
| [485](485-a-lost-reopen-recalls-nobody.md) | A resting phone is not recalled if one packet to its agent is lost | fixed |
| [486](486-no-nearby-after-the-last-expert.md) | Refusals lacked `nearby` for minutes after a context's last expert left | fixed |
| [487](487-a-holiday-learned-during-a-trip.md) | A phone that lacked a holiday got the weekday's trip as it joined | fixed |
| [488](488-an-idle-phone-misses-a-new-holiday.md) | After a new holiday, an idle phone's first question got the weekday's time | fixed |
| [490](490-a-trip-beside-a-holiday.md) | A first trip on the day beside a newly learned holiday lost its answers | fixed |
| [491](491-two-woken-volunteers.md) | Two woken volunteers spread an older calendar | fixed |
| [492](492-a-break-dated-late.md) | A break was dated from an idle phone's next question | fixed |
| [493](493-a-former-relay-s-vote.md) | A listed relay that had stopped relaying kept its old calendar vote | fixed |
| [494](494-a-lone-relay-s-restart.md) | A lone listed relay did not count its saved votes after a restart | fixed |
| [495](495-no-stand-in-of-one-s-own.md) | A device's own published knowledge was never its own `nearby` | fixed |
| [500](500-a-vans-own-stops.md) | A van's own stops are taken for a light that the cars missed | limit |
| [501](501-an-odd-week.md) | After an odd week, a road's return to normal was not seen in time | fixed |
| [502](502-a-route-jammed-as-a-whole.md) | A route that is jammed as a whole on a few days is too slow on all | fixed |
| [503](503-old-riders-put-new-ones-out.md) | Riders of half a year ago put this week's out of the consensus | fixed |
| [504](504-disputes-at-a-long-light.md) | Honest riders at a long light were disputed twice as often as in 0.5.0 | fixed |
| [515](515-erase-by-an-id-of-two-roads.md) | Erasing a closed road by its old id also erased the road that has the id now | fixed |
| [516](516-usual-spread-lost-while-not-sharing.md) | A restore, or any pause in sharing, threw away the usual spread | fixed |
| [517](517-waiting-erase-after-a-second-start.md) | A backup's waiting erase took a newer store's later trips, if the node had run in between | fixed |
| [518](518-missed-erase-after-the-upgrades-backup.md) | After a backup of 0.5.0 is restored, a newer store cannot read an erase that it missed | limit |
| [519](519-one-relay-sets-the-calendar.md) | With no box, one relay with wrong settings set the city's calendar | fixed |
| [520](520-half-made-successor.md) | A successor that failed on a full disk signed revoked keys | fixed |
| [521](521-new-ids-for-roads-and-junctions.md) | New ids for roads and junctions at once set every trip aside | fixed |
| [540](540-comment-before-a-time.md) | A row that was commented out was stored, if the log's first column is the time | fixed |
| [541](541-many-bad-rows-while-a-map-waits.md) | While a new map waited for its reload, over 100 bad rows stopped an import | fixed |
| [542](542-row-taken-for-a-header.md) | A sound map's row was taken for a header | fixed |
| [543](543-a-pause-ended-roadworks.md) | A pause of four days in roadworks dropped their trips | fixed |
| [544](544-other-comment-marks.md) | A row that `//`, `--`, `%` or `;` comments out is stored, if its first cell is text | fixed |
| [545](545-smooth-legs-ruled-out-lights.md) | Smooth legs ruled out lights on legs that nobody knew | fixed |
| [546](546-an-area-round-one-road-took-two.md) | The erase that a refusal advised took both roads, if they meet | fixed |
| [547](547-a-waiting-erase-set-the-usual-spread.md) | An erase that waited for room set the usual spread on a device's first day | fixed |
| [548](548-a-named-successor-was-removed.md) | After a failed `ca create --replaces`, the old authority refused to revoke | fixed |
| [549](549-a-power-cut-kept-erase-filters.md) | After a power cut in a write of the controls, an erase left its filter on the disk | fixed |
| [550](550-smooth-routes-of-few-trips.md) | With under 12 trips, a route with no lights had a `high_s` of three times its time | limit |
| [560](560-one-expert-s-stops-dictate-a-route.md) | One expert's stops can make the others' whole time a wait | fixed |
| [565](565-a-service-road-with-the-main-road-s-id.md) | An unchanged service road got the main road's trips along with its id | fixed |
| [566](566-late-replies-while-a-map-is-loaded.md) | Loading a new city-sized map makes replies late | partly fixed |
| [567](567-three-roads-between-two-junctions.md) | Beside a third road, an unchanged service road still got the main road's trips | fixed |
| [568](568-a-resend-reached-a-rival.md) | A query went past its hop limit when a volunteer's seat changed hands | fixed |
| [569](569-three-roads-move-by-their-spacing.md) | Three like roads that move by their spacing lose or pool trips | fixed |
| [570](570-labels-after-experts-restart-with-less.md) | After three experts restart with less confidence, labels last for over seven minutes | fixed |
| [575](575-older-rider-bore-nobody-out.md) | An older rider no longer bore a new one out against two vans | fixed |
| [576](576-second-plan-kept-refusals.md) | A trip that was planned again kept refusals that the old calendar had caused | fixed |
| [577](577-own-stand-in-lost-to-a-poorer-one.md) | A rider's own stand-in lost to a poorer one, and was missing after a box's restart | fixed |
| [578](578-own-stand-in-slowed-trips.md) | The search for a device's own stand-in made trips over unknown roads run out of time | fixed |
| [579](579-a-rider-from-before-a-new-light.md) | A rider from before a new light bears out one who met only green | limit |
| [580](580-a-restore-by-rsync-went-unseen.md) | A restore by rsync went unseen, and an erased road came back on offer | fixed |
| [581](581-an-unnamed-successor-signed-revoked-keys.md) | A failed `ca create --replaces` left a successor that missed later revocations | fixed |
| [582](582-a-restore-by-checksum-goes-unseen.md) | A restore that skips equal files and keeps no times goes unseen | fixed |
| [585](585-a-moment-between-cuts-tells-of-no-new-box.md) | A phone is not told of a new box in the moments between cuts | limit |
| [586](586-the-checker-stops-at-a-road-of-another-map.md) | The checker stops at a road that only another map has | fixed |
| [590](590-paused-agent-pools-a-wiped-phone.md) | An agent that is back from a pause pools a phone that was wiped meanwhile | fixed |
| [591](591-checker-counts-from-a-hub-out-of-reach.md) | The checker takes a phone with no hub in reach to have told one | fixed |
| [592](592-a-low-opinion-taken-for-an-old-one.md) | The checker took an opinion from far down a row for an outdated one | fixed |
| [595](595-a-calendar-heard-through-another-volunteer-seems-too-old.md) | A calendar heard through another volunteer seems older than it is | fixed |
| [596](596-a-relay-that-relays-again-drops-its-calendar.md) | A listed relay that relays again drops the calendar that it followed as a leaf | fixed |
| [601](601-growth-deletes-deposits.md) | Adding or retiring boxes at the guide's pace deleted deposits | fixed |
| [602](602-empty-tables-count-as-sound.md) | A wiped or restored box took its empty tables for sound | fixed |
| [603](603-lists-rewrite-their-past.md) | Striking a box or changing sectors revived an erase | fixed |
| [604](604-changing-the-lease.md) | Changing the lease revived erases and broke receipts | fixed |
| [605](605-restored-phone-misses-added-zones.md) | A restored phone never withdraws from zones that an edition added | fixed |
| [606](606-backups-controls-decide-the-sweep.md) | A backup's controls decide what a restored phone withdraws | fixed |
| [607](607-live-and-back-loses-deposits.md) | Turning `live` on and off loses a phone's deposits | fixed |
| [608](608-full-disk-stops-a-hubs-own-records.md) | A full disk stops a hub from sending its own changes | fixed |
| [609](609-volunteer-is-given-deposits.md) | Riders' deposits are given to other riders' phones | fixed |
| [610](610-wiped-live-device-stays-in-consensus.md) | A wiped live device stays in `consensus` on a large map | fixed |
| [611](611-suspension-after-live-is-not-sent.md) | A suspension just after a change of `live` goes unsent | fixed |
| [612](612-loss-makes-box-trust-its-clock.md) | After any `ca lost`, a returning box trusted its own clock | fixed |
| [613](613-one-fast-clock-deletes-deposits.md) | One fast clock of two deleted deposits on both boxes | fixed |
| [614](614-box-takes-its-own-disk-for-a-copy.md) | A box takes its own disk for a copy | fixed |
| [615](615-forked-map-serves-another-road.md) | A forked map was given another road's time | fixed |
| [616](616-new-register-hides-sleepers.md) | A new register dropped deposits with no label | fixed |
| [617](617-phone-made-a-box-cannot-erase.md) | A phone that is made a box is pooled twice, and cannot erase | fixed |
| [618](618-second-upgrade-hides-a-phone.md) | Going back to 0.6.0 and upgrading again hid a running phone | fixed |
| [619](619-only-sixteen-losses.md) | Only the last 16 `ca lost` commands reached a sleeper | fixed |
| [620](620-lapse-leaves-no-label.md) | A lapsed deposit left no label | fixed |
| [621](621-erased-figures-stay-on-disks.md) | Erased figures stayed on keepers' disks | fixed |
| [622](622-popular-road-forgets-phones.md) | A busy road forgot its lesser experts | fixed |
| [623](623-new-boxes-ignore-ca-lost.md) | Replacement boxes ignored `ca lost` | fixed |
| [624](624-edition-at-start-labels-for-days.md) | A box that found an edition at its start left the new zones labelled | fixed |
| [625](625-refilling-box-advises-ca-lost.md) | A box that was only refilling advised `ca lost` | fixed |
| [626](626-erase-by-area-took-far-roads.md) | An erase by area destroyed trips kilometres away | fixed |
| [627](627-trips-before-their-edition.md) | Trips that came before their road's edition never counted | fixed |
| [628](628-ride-sent-again-under-a-new-map.md) | A ride that came again under a new map was doubled, refused or half stored | fixed |
| [629](629-erases-that-missed-rows.md) | Four kinds of erase missed rows and reported success | fixed |
| [630](630-short-ride-dropped.md) | A short ride's timed legs were confirmed and dropped | fixed |
| [631](631-gpx-half-read.md) | Valid GPX is half read, or refused for a false reason | fixed |
| [632](632-two-tracks-called-an-overlap.md) | A file of two tracks was refused as overlapping a ride between them | fixed |
| [633](633-reopened-road-lost-its-trips.md) | A closed road that returned 1 m off lost its trips | fixed |
| [634](634-configs-mode-written-into-rows.md) | The config's mode was written into rows | fixed |
| [635](635-two-slips-over-equal-rows.md) | An equal row with no id was dropped, and a longer export doubled a row | fixed |
| [636](636-erased-trips-called-missing.md) | A restored box called erased trips missing | fixed |
| [637](637-erase-returned-with-format-1.md) | An erased road returned with a copy of a store of 0.3.0 | fixed |
| [638](638-conversion-needed-more-room.md) | A conversion needed more room than it asked for | fixed |
| [639](639-midnight-drops-dates.md) | Midnight dropped sleepers' dates | fixed |
| [640](640-rounded-dates.md) | Rounded dates made stale riders the newest | fixed |
| [641](641-one-rider-overrules-eight.md) | One new rider overruled eight, and a sure one hid a change | fixed |
| [642](642-trip-hides-a-lost-hour.md) | A trip hid that the next hour's answer was lost | fixed |
| [643](643-nearby-with-another-consensus.md) | A device's own `nearby` kept another hour's consensus | fixed |
| [644](644-now-against-the-wrong-time.md) | `now` was compared with a time of another kind | fixed |
| [645](645-joined-road-learned-by-batch.md) | A joined road's legs were added up only within a batch | fixed |
| [646](646-wrong-turns-time.md) | A route got the wrong turn's time | fixed |
| [647](647-brief-run-deposits-no-midnights.md) | A run of under a minute deposits no midnights | fixed |
| [648](648-moved-junction.md) | A moved junction gave a road its neighbour's time | fixed |
| [649](649-now-for-another-road.md) | `now` was given for another road | fixed |
| [650](650-turn-misses-a-change.md) | A turn kept its time from before a change | fixed |
| [651](651-third-exit.md) | With three exits, the way straight on got the left turn's queue | fixed |
| [652](652-guessed-exits-dropped-red-lights.md) | Exits that were guessed from a log of several cars dropped half of the red lights | fixed |
| [653](653-jam-depends-on-batches.md) | The same rows gave another route, by how they were batched | partly fixed |
| [654](654-interval-ignores-riders.md) | The interval left out how riders differ | fixed |
| [655](655-red-lights-go-missing.md) | Riders who met red lights went missing | fixed |
| [656](656-two-figures-of-the-manual.md) | A changed week was not followed, and a lone stop moved the time | fixed |
| [657](657-break-in-a-gap-was-travel-time.md) | A break within a gap in the fixes was stored as travel time | fixed |
| [658](658-line-lost-a-side-street.md) | A line lost its way into a side street and back | fixed |
| [659](659-unknown-field-dropped.md) | An observation's unknown field is dropped | fixed |
| [660](660-overpass-download.md) | A broken download from Overpass built a wrong map | fixed |
| [661](661-exported-speeds.md) | The export rounds slow roads' times, can leave an empty file, and leaves old speeds in OSRM | fixed |
| [662](662-private-area-missed-new-roads.md) | A private area did not hide new roads after a survey | fixed |
| [663](663-private-area-pinpointed-home.md) | A private area let a reader name the home at its centre | fixed |
| [664](664-long-journey-showed-at-once.md) | A long journey, or a ride with a stop, was published as it ended | fixed |
| [665](665-stop-was-the-only-hole.md) | A stop was the only hole in a published route | fixed |
| [666](666-another-journey-ended-an-ongoing-one.md) | Another journey ended an ongoing one, and a finished one was held for hours | fixed |
| [667](667-first-wet-road-placed-a-trip.md) | The first wet road placed a trip | fixed |
| [668](668-turn-moves-by-one-trip.md) | A turn's time moved by one trip | fixed |
| [669](669-skipped-links-showed-ends.md) | Legs that skipped short links had no ends hidden | fixed |
| [670](670-keepers-freeze.md) | A keeper worked on all its tables in one turn | partly fixed |
| [671](671-many-zones-flood-their-own-link.md) | A device with many zones floods its own link | fixed |
| [672](672-big-box-spins.md) | A box that knows 40,000 roads spins | fixed |
| [673](673-one-rider-freezes-a-box.md) | One rider's calls freeze a box | fixed |
| [674](674-reinstalls-swell-boxes.md) | Reinstalls swell and stall every box | fixed |
| [675](675-first-ask-many-after-a-rest-is-late.md) | An embedded phone's first `ask_many` after a rest is late | fixed |
| [676](676-map-copied-over.md) | Copying in a map kills a box that had no room for its own copy | fixed |
| [677](677-shipped-edition-on-full-disk.md) | A phone does not start on a full disk once its app ships a newer edition | fixed |
| [678](678-one-bad-bit-stopped-the-node.md) | One flipped bit gave 500s, and then a traceback at the start | fixed |
| [679](679-second-outage-gets-no-volunteer.md) | A second outage gets no volunteer for a minute | fixed |
| [680](680-embedded-second-loop.md) | An embedded node with no HTTP refuses a second event loop | fixed |
| [681](681-mistakes-called-unavailable.md) | A forbidden stream, or a numpy float, is called `unavailable` | fixed |
| [682](682-silent-callers-stop-the-service.md) | Callers that go silent stop the enrolment service | fixed |
| [683](683-revoked-phones-are-still-served.md) | A revoked phone is still served, or gets back in | fixed |
| [684](684-revoking-depends-on-a-clock.md) | Revoking a name depends on the authority's clock | fixed |
| [685](685-ban-ends-with-the-authority.md) | A ban ends when the authority is replaced | fixed |
| [686](686-service-silences-a-box.md) | The service's tokens can silence a box | fixed |
| [687](687-killed-box-loses-retirements.md) | A box that is killed just after revocations serves those phones on | fixed |
| [688](688-bad-credential-keeps-token-key.md) | A bad credential file keeps a removed token key in force | fixed |
| [689](689-node-calls-only-when-told.md) | A node calls the service only at a saved time | fixed |
| [690](690-rightful-phones-are-not-renewed.md) | The service turns away a lapsed phone of the authority's, and a former relay's name | fixed |
| [691](691-one-copy-stops-enrolment.md) | One copy's wrong clock fails half of the enrolments | fixed |
| [692](692-killed-command-misses-the-service.md) | A killed `ca` command, run again, never reaches the service | fixed |
| [693](693-publish-names-the-wrong-edition.md) | While the authority is replaced, `ca publish` names an edition that stops new phones | fixed |
| [694](694-reload-ignores-enrolment-trust.md) | `reload` ignores a new `enrolment_trust` | fixed |
| [695](695-idle-phone-misses-an-edition.md) | A running phone with no deposits misses an edition for an hour | fixed |
| [696](696-no-alert-with-every-box-down.md) | No alert fires when every box is down | fixed |
| [697](697-monitoring-hides-labels.md) | `fleet` and the metrics hide labelled answers | fixed |
| [698](698-upgrade-labels-for-too-long.md) | An upgrade from 0.6.0 labels for over three minutes | fixed |
| [699](699-repeated-metric-gone.md) | The metric `repeated` is gone, with no upgrade step | fixed |
| [700](700-ride-off-the-map-showed-at-once.md) | A ride that ended off the map was published as it ended | fixed |
| [701](701-revoked-box-stays-sound.md) | A box that heard its own revocation emptied its tables, but kept them sound | fixed |
| [702](702-failing-disk-keeps-an-erase-unsent.md) | A phone whose disk fails never sends its erase | fixed |
| [703](703-own-folder-returns-after-another.md) | A node's own folder returns after it has run on another | fixed |
| [704](704-revocation-after-recovery-keeps-deposits.md) | After a recovery, revoking a phone leaves its deposits | fixed |
| [705](705-phone-back-on-0-6-0-never-sweeps.md) | A phone that goes back to 0.6.0 and is upgraded again never sweeps | fixed |
| [706](706-stand-in-drops-an-erase.md) | A stand-in threw an erase away after the heal | fixed |
| [707](707-reused-address-hides-a-side.md) | A phone never looks for a box where it once met another | fixed |
| [708](708-half-back-reads-no-disk.md) | After a power cut, keepers read no disk until most of all their fellows were back | fixed |
| [709](709-reset-clock-stops-receipts.md) | One reset clock and one dead box ended all receipts | fixed |
| [710](710-join-then-split.md) | A join and a later split gave a road's trips to one 1.8 km away | fixed |
| [711](711-going-back-ended-permanent-ids.md) | After going back to the first map, nodes that had it lost permanent ids | fixed |
| [712](712-frozen-fixes-gave-wrong-times.md) | A receiver that repeated its place in a tunnel gave wrong times | fixed |
| [713](713-going-back-lost-loops.md) | Going back to an earlier extract did not bring loops back | fixed |
| [714](714-unread-tags.md) | Unread tags put rides on the next street | fixed |
| [715](715-errand-was-travel-time.md) | An errand beside the road was stored as travel time | fixed |
| [716](716-barred-road-vouched-for.md) | A route over a street that was closed to cars was vouched for | fixed |
| [717](717-unsaved-number-revives-an-erase.md) | A record whose number was never saved outbids a later erase | fixed |
| [718](718-reversed-one-way.md) | Reversing a one-way street closed it for cyclists and walkers | fixed |
| [719](719-trimmed-ride-was-doubled.md) | A trimmed ride under the same id was stored twice | fixed |
| [720](720-stop-on-foot-was-the-only-hole.md) | A stop on foot was the only hole in a published route | fixed |
| [721](721-old-table-of-ids-dropped.md) | Three later editions dropped the table for a node's CSV | fixed |
| [722](722-four-files-fail-a-sound-run.md) | `lab check` fails a sound run that has only the four documented files | fixed |
| [723](723-generate-overwrites-files.md) | `lab generate` writes over the user's map and observations | fixed |
| [724](724-nineteenth-box-revives-an-erase.md) | A list that shrank to four keepers let three old disks revive an erase | fixed |
| [725](725-restart-during-growth.md) | A power cut while the list grew silenced sleepers for a lease | fixed |
| [726](726-kept-seat-lets-a-cut-off-box-vouch.md) | A box that is cut off goes on vouching once its name has a new key | fixed |
| [727](727-restored-box-founds-again.md) | A restored or wiped box founded the network again | fixed |
| [728](728-phone-reinstalled-on-its-first-day.md) | A phone that is set up again from its issued credentials withdraws nothing | fixed |
| [729](729-revoking-an-expired-phone.md) | Revoking a phone whose certificate has just ended leaves its deposits | fixed |
| [730](730-recovered-delegation-is-ignored.md) | The service ignores a recovered authority's `delegation` | fixed |
| [731](731-failed-handshake-hides-a-side.md) | One failed handshake makes a phone ignore a box's side | fixed |
| [732](732-reinstalled-phone-confirms-no-erase.md) | On a large map a reinstalled phone confirms no erase for three days | fixed |
| [733](733-new-list-on-one-side-stops-receipts.md) | No receipt is gathered while one side of a cut has a newer list | fixed |
| [734](734-unused-try-reaches-another-side.md) | A question's unused try reaches a box from the other side of a cut | fixed |
| [735](735-crowd-fetches-spares-together.md) | A crowd that joined slow hubs overloads them again a minute later | fixed |
| [736](736-receipted-erase-is-not-retold.md) | A box that missed an erase is not told by the phone, once that has its receipt | fixed |
| [737](737-usual-traffic-lowers-a-route.md) | Exits that were guessed by chance gave a route the wrong time | fixed |
| [740](740-unknown-segment-stopped-a-phone.md) | A leg on a road that no map had stopped a phone | fixed |
| [741](741-repeated-erase-took-another-sources-row.md) | An erase by id, given twice, took another source's rows | fixed |
| [742](742-now-swaps-turns.md) | After an edition, `now` swapped a road's turns | fixed |
| [743](743-journeys-that-went-on-never-counted.md) | After a join, journeys that were timed on only its first part never counted | fixed |
| [744](744-two-newer-riders.md) | Two newer riders got the old consensus, with no label | fixed |
| [745](745-upgrade-left-a-journey-ongoing.md) | An upgrade left a journey ongoing | fixed |
| [746](746-changed-turn-gets-the-old-whole.md) | A turn that had changed got the whole road's old time | fixed |
| [747](747-old-turn-hides-a-jam.md) | A turn's old `now` hid a jam of the whole road | fixed |
| [748](748-one-drive-with-named-legs-on-a-join.md) | One drive whose legs each had a name was published on a joined road | fixed |
| [749](749-jam-counted-twice.md) | A route counted a jam twice | fixed |
| [760](760-upgraded-service-retires-a-relay.md) | The upgraded service retires the key of a relay that it once enrolled | fixed |
| [761](761-new-service-revives-an-erase.md) | Replacing the service revives an erase | fixed |
| [762](762-phone-that-saw-a-loss-never-deposits-again.md) | A phone that once heard of a lost zone does not deposit again for a new service | fixed |
| [763](763-upgrade-shuts-out-a-new-key.md) | The upgraded service shuts out the new key of a rider who was once revoked | fixed |
| [764](764-new-service-hides-a-relay.md) | Replacing the service hides a phone that has just become a relay | fixed |
| [765](765-token-phone-made-a-box.md) | A phone of the service's that is made a box leaves its deposits behind | fixed |
| [766](766-half-upgraded-boxes.md) | With half of the boxes upgraded, nobody gets receipts | partly fixed |
| [767](767-new-certificate-deposits-late.md) | A phone with a new authority's certificate loses its deposits | fixed |
| [768](768-unjoined-legs-were-hidden.md) | Scattered rows on roads that never meet were hidden as ends | fixed |
| [800](800-volunteers-stand-idle.md) | Volunteers served almost nothing for the first 7 s of a rush | fixed |
| [801](801-reinstalled-boxes-look-new.md) | Reinstalled boxes can pass for a new network | fixed |
| [802](802-wiped-boxes-wait-out-a-short-lease.md) | Wiped boxes with a shorter lease wait out only their own | fixed |
| [803](803-handover-swamps-slow-boxes.md) | Handing zones over swamped slow boxes after a mass wipe | fixed |
| [810](810-slow-link-never-joins.md) | A phone with a round trip of 0.6 s never reaches a hub | fixed |
| [820](820-refused-call-was-stored.md) | A call that got 507 had been stored | fixed |
| [821](821-impossible-walk-published.md) | With `mode = "walk"`, a time that is impossible on foot was published | fixed |
| [822](822-relearning-moved-an-answer-by-one-trip.md) | A later journey, or a pause told later, moved an answer by one trip | fixed |
| [823](823-exit-to-an-erased-road-stayed.md) | An exit to an erased road could stay in the store | fixed |
| [830](830-late-news-after-a-power-cut.md) | Old news that first arrived after a power cut was taken for new | fixed |
| [850](850-refused-call-ended-a-journey.md) | A call that was refused still ended an ongoing journey | fixed |
| [851](851-ride-in-the-repeated-hour.md) | In autumn's repeated hour, a ride with no offsets got wrong legs | fixed |
| [901](901-revocation-floods-links.md) | Revoking one box stalls a network of thousands | fixed |
| [902](902-collapsed-network-stays-down.md) | A large network that has collapsed does not recover under load | open |
| [903](903-phones-with-no-box-swamp-their-hubs.md) | With no box, a thousand phones swamp their hubs | partly fixed |
| [904](904-crowd-livelocks-slow-boxes.md) | A crowd of new phones livelocks slow boxes | fixed |
| [905](905-batches-are-not-bounded-in-bytes.md) | Two large deposits end the link between hubs | fixed |
| [906](906-large-csv-map-starts-late.md) | A box with a large CSV map starts late | limit |
| [911](911-erase-blanks-in-one-step.md) | An erase in a large store holds up observations | partly fixed |
| [913](913-memory-of-visits-is-unbounded.md) | A hub's memory of visits has no bound | fixed |
| [914](914-edited-map-hides-sleepers.md) | Editing an unpublished map dropped deposits with no label | fixed |
| [915](915-deposits-off-and-on.md) | Turning deposits off and on hid sleepers for a day | fixed |
| [916](916-entry-without-the-edition.md) | Keepers vouched for new zones whose records an entry was dropping | fixed |
| [917](917-replaced-answers-served.md) | A restored phone that reaches only newer boxes leaves its old answers in service | limit |
| [918](918-cut-off-keeper-looks-dead.md) | A rollback revives an erase while another keeper is only cut off | partly fixed |
| [919](919-ca-lost-revives-an-erase.md) | After `ca lost`, a keeper that had missed an erase served it | fixed |
| [920](920-rolled-back-phone-shares-again.md) | A phone whose disk image is rolled back shares erased trips again | partly fixed |
| [921](921-restored-phone-leaves-far-deposits.md) | On a map of over 2,500 zones, a restored phone's far deposits stay | fixed |
| [922](922-lost-register-misses-phones.md) | A service that has lost its register misses phones | fixed |
| [927](927-suspended-box-stops-withdrawing.md) | A suspended box stops withdrawing, and `live` is lost with the data folder | fixed |
| [929](929-half-as-long-again.md) | A road that takes half as long again often keeps its old time | partly fixed |
| [930](930-wiped-phone-is-pooled-twice.md) | A wiped phone was pooled twice for up to 2 s | fixed |
| [932](932-idle-phone-hears-late-of-a-move.md) | An idle phone takes 70 s to hear that a box has moved | fixed |
| [936](936-gaps-in-a-block-hide-an-offer.md) | Brief gaps in a block hide a box's new offer | fixed |
| [937](937-two-missing-labels-in-weak-hubs.md) | One run of `weak-hubs` had two missing labels | fixed |
| [938](938-false-tags-among-4000-boxes.md) | The run of 4,000 boxes has false tags that nobody has explained | fixed |
| [939](939-quorum-of-an-older-list.md) | Boxes that go back to an older list vouch without the rest | fixed |
| [940](940-queue-reaches-back.md) | A turn's queue that reaches back past one road is pooled over both turns | partly fixed |
| [944](944-confidence-of-the-luckiest.md) | Confidence is too high for the best of a crowd, and too low on a first day | open |
| [948](948-ragged-row-takes-the-next-cell.md) | With `--ragged`, a row that lost its seconds takes the next column's number | limit |
| [949](949-slid-road-passes-to-the-next.md) | A short road that slid along itself gave its trips to the next | fixed |
| [950](950-old-log-read-in-present-ids.md) | An old log that was never imported is read in the present map's ids | fixed |
| [951](951-arrive-by-in-porto.md) | `arrive_by` was on time for only 79% of Porto's trips | fixed |
| [952](952-deleted-ways-were-read.md) | Deleted ways, barriers, conditional tags and turn restrictions | fixed |
| [954](954-disks-link-riders.md) | The boxes' disks link riders from home to work | partly fixed |
| [958](958-withdrawals-show-a-first-stop.md) | Withdrawn roads show where a trip first ended | fixed |
| [959](959-now-times-a-vehicle.md) | A box's `now` times one vehicle for a reader who knows the others | partly fixed |
| [963](963-authority-and-service-lack-each-others-phones.md) | The authority and the service do not know each other's phones | limit |
| [965](965-proxy-with-no-header.md) | A proxy that adds no header passes for a local app | limit |
| [966](966-late-receipts-in-a-fast-storm.md) | A storm at five times its speed has thousands of late receipts | partly fixed |
| [967](967-late-receipts.md) | Receipts are late when faults follow each other | partly fixed |
| [968](968-erases-beyond-a-cut.md) | A side serves what phones have erased beyond a cut | limit |
| [969](969-unexplained-asks.md) | After a surge, a repeat seemed to have started an ask that no hop counts | fixed |
| [971](971-resting-phones-begin-at-once.md) | Answers are missed when resting phones all begin to ask | partly fixed |
| [972](972-overload-misses-its-aims.md) | Overloaded networks miss their aims | open |
| [975](975-replacing-all-keepers.md) | Replacing all of a zone's keepers labelled it for three days | fixed |
| [977](977-needless-labels-linger.md) | Labels begin or linger with no need | partly fixed |
| [978](978-live-experts-are-served-worse.md) | Live experts are served worse than in 0.6.0 | partly fixed |
| [979](979-seen-once.md) | Four faults were each seen once, and not traced | open |
| [980](980-silent-ipv4.md) | A phone never tried IPv6 where IPv4 is silently dropped | fixed |
| [981](981-one-wrong-calendar-labels-all.md) | With no edition, one box's wrong calendar has all answers labelled | fixed |
| [985](985-deposit-precedes-the-calendar.md) | A phone deposits under its own time-zone rules before it has its box's | limit |
| [986](986-not-admitted-comes-too-late.md) | A shut-out phone's `not_admitted` comes too late for the Python client | fixed |
| [987](987-large-model-deposits-no-midnights.md) | A phone with over 10,000 contexts deposits nothing for midnight | fixed |
| [989](989-half-closed-tls.md) | A caller that closes its sending side gets no reply over TLS | open |
| [992](992-checks-pass-with-a-breach.md) | A run could pass though nodes broke their word | fixed |
| [1000](1000-unchecked-record-is-served.md) | A record from a box far behind in revocations was served while it was checked | fixed |
| [1001](1001-kill-in-a-sort-looks-like-a-restore.md) | With no birth times, a kill during a sort looked like a restore | fixed |
| [1002](1002-old-deposits-outlast-their-service.md) | Deposits made on 0.7.0 outlasted their service | fixed |
| [1003](1003-hung-write-leaves-a-false-receipt.md) | A hung write and a power cut left a phone with a false receipt | fixed |
| [1004](1004-quickly-restored-box-does-not-label.md) | A box that was restored within 3 s did not label what it asked | fixed |
| [1005](1005-new-boxes-never-inherit.md) | Boxes that replaced all of a zone's keepers never became whole | fixed |
| [1006](1006-phones-know-deletes-deposits.md) | `--phones-know` made retired boxes delete what they had yet to hand over | fixed |
| [1007](1007-full-disk-spoils-zones.md) | A full disk and a power cut lost every sleeper's answers | fixed |
| [1008](1008-new-boxes-speak-for-the-past.md) | New boxes vouched for `unknown` after all the old ones were destroyed | fixed |
| [1009](1009-lost-drops-zones-in-handover.md) | `ca lost --all` dropped zones that were only being handed over | fixed |
| [1010](1010-one-fast-clock-deletes-deposits.md) | One fast clock deleted deposits after a power cut | fixed |
| [1011](1011-running-phone-trusts-a-void-receipt.md) | A running phone was not told that its deposit had been cut down | fixed |
| [1012](1012-new-zones-never-whole.md) | An edition's new zones could stay labelled for a lease | fixed |
| [1013](1013-revoked-box-vouches.md) | A box that said it was revoked kept its deposits, and vouched for an erased one | fixed |
| [1014](1014-failed-sync-spoils-the-file.md) | Syncs that began to fail within a write spoiled a box's whole file | fixed |
| [1015](1015-sort-frees-figures.md) | Erased figures stayed in the blocks that a sort had freed | fixed |
| [1016](1016-replacing-a-dead-box-loses-sleepers.md) | Replacing one dead box of two left every zone labelled, with no sleepers | fixed |
| [1017](1017-wiped-box-fast-clock-cuts-deposits.md) | A wiped box's wrong clock can cut deposits down after a power cut | fixed |
| [1020](1020-box-without-edition-blocks-receipts.md) | A box that lacks an edition holds up every receipt in the new zones | fixed |
| [1021](1021-box-without-edition-drops-erase.md) | An entry that lacks an edition drops an erase in the new zones | fixed |
| [1022](1022-stand-in-revives-wiped-phone.md) | A stand-in brings back the answers of a phone that lost its data | fixed |
| [1023](1023-slow-check-in-delays-start.md) | A wiped phone waits 4.5 s to ask its wiped box for a roster again | fixed |
| [1024](1024-volunteer-seed-names-no-box.md) | A new phone is never ready beside a seed that has become a volunteer | fixed |
| [1025](1025-late-receipts-after-list-changes.md) | Receipts are late after some changes of the list | fixed |
| [1060](1060-auto-pause-lost-red-lights.md) | A recorder that writes no fix while standing lost its red lights | partly fixed |
| [1061](1061-stop-with-stray-fixes.md) | A stop with stray fixes was stored as travel time | partly fixed |
| [1062](1062-stale-first-fix.md) | A stale first fix, or a repeated one that jitters, gave roads wrong times | fixed |
| [1063](1063-ferry-queue-taken-for-a-stop.md) | A ferry's queue was taken for a stop | partly fixed |
| [1064](1064-former-riders-disputed-a-commuter.md) | Two riders who had long left a road disputed its daily commuter | fixed |
| [1080](1080-stand-ins-are-a-central-index.md) | A box holds more of the offers than the contract allows | partly fixed |
| [1081](1081-one-lost-packet-lets-a-liar-lead.md) | One lost packet gave the first asker an outvoted time | fixed |
| [1083](1083-stories-that-fail-on-some-seeds.md) | Some stories fail on a few of 20 seeds | partly fixed |
| [1100](1100-erase-by-a-retired-id.md) | An erase by a road's old id missed later rides over it | fixed |
| [1101](1101-trace-with-three-decimals.md) | A trace with semicolons was refused if one fix had three decimals | fixed |
| [1102](1102-python-erase-hides-unplaced.md) | Python's `erase` returned as done when an area may have missed trips | fixed |
| [1103](1103-gpx-in-other-encodings.md) | Valid GPX in ISO-8859-1 or UTF-16 was refused | fixed |
| [1104](1104-sent-trips-imported-twice.md) | Importing the log of trips that were sent stored them again | fixed |
| [1105](1105-console-shows-false-things.md) | The console showed eight false things | fixed |
| [1106](1106-long-successors-as-numbers.md) | `ask --json` printed long `successors` as numbers | fixed |
| [1107](1107-stop-during-a-call.md) | The bridge's `stop` during an erase gave 500 | fixed |
| [1108](1108-leave-at-in-autumn.md) | In autumn's repeated hour, `leave_at` could be read an hour early | fixed |
| [1109](1109-suspended-phone-lists-offers.md) | `/v1/shared` listed a suspended phone's offers | fixed |
| [1110](1110-erase-overtakes-a-ride.md) | An erase overtook a ride that had come before it | fixed |
| [1111](1111-full-boxes-ignore-revocations.md) | Boxes whose disks were all full ignored a revocation | fixed |
| [1112](1112-hung-store-holds-up-an-erase.md) | A hung `fsync` held up a rider's erase | fixed |
| [1113](1113-van-never-asks-for-seeds.md) | A phone that only records never asked where the boxes had gone | fixed |
| [1114](1114-batches-promise-an-end-to-labels.md) | `ca batches --new-map` promised that labels would end in 140 s | fixed |
| [1115](1115-erased-zones-stay-in-the-ledger.md) | The numbers of erased zones stayed in a phone's file of deposits | fixed |
| [1116](1116-long-road-joined-to-a-short-one.md) | A long road of a CSV that is joined to a short one can get no successor | fixed |
| [1117](1117-stalling-boxes-start-late.md) | Starts and receipts are late among boxes that keep stalling | partly fixed |
| [1118](1118-replaced-answers-amid-faults.md) | Amid faults, replaced answers are served or pooled for over 10 s | fixed |
| [1119](1119-slow-to-recover.md) | An idle phone hears late that its keepers have lost its deposit | open |
| [1120](1120-blank-source-erases-rides.md) | An erase by a blank source took every row that has none | fixed |
| [1121](1121-erase-leaves-a-rides-destination.md) | An erase by area left a ride's destination in the store | fixed |
| [1200](1200-phones-know-forgets-a-cut-off-box.md) | `--phones-know` gave receipts without a box that had the old list | fixed |
| [1201](1201-withdrawal-lets-in-a-lost-deposit.md) | After `ca lost`, a box that came late could bring back an erased answer | fixed |
| [1202](1202-old-deposits-outlast-their-authority.md) | Deposits made on 0.7.0 outlasted their authority | fixed |
| [1203](1203-fleet-hides-new-keepers-labels.md) | `fleet` and `wait` passed boxes that labelled the zones they had gained | fixed |
| [1204](1204-slow-clock-hides-a-loss.md) | A running phone missed `ca lost` from a machine whose clock was slow | fixed |
| [1205](1205-passed-over-keeper-is-not-told.md) | A keeper that was passed over went on pooling a replaced answer | fixed |
| [1206](1206-new-box-misses-volunteers.md) | A box that no phone had heard of did not look for volunteers | fixed |
| [1207](1207-original-disk-returns.md) | A box's own disk came back after its backup had run, and revived an erase | fixed |
| [1208](1208-edition-just-after-upgrade.md) | An edition that comes within seconds of the upgrade can stay labelled for a lease | open |
| [1209](1209-first-boxes-after-relays.md) | The first boxes of a network of relays never served sleepers | fixed |
| [1210](1210-retired-boxes-count-again.md) | After every disk is lost, boxes that were retired count again in spite of `--phones-know` | fixed |
| [1211](1211-loss-declared-too-soon.md) | `ca lost` has no effect on wiped boxes that have only just started | fixed |
| [1212](1212-renewal-is-cut-down-with-its-table.md) | A renewal at a box with another origin can end a deposit | fixed |
| [1220](1220-change-told-to-a-volunteer.md) | A change that only a volunteer heard never reaches the boxes | fixed |
| [1221](1221-volunteers-offers-replace-deposits.md) | The offers that a volunteer was given replace a phone's deposits | fixed |
| [1222](1222-lossy-link-is-given-up.md) | A link that loses a quarter of its packets is sometimes given up | fixed |
| [1223](1223-new-boxes-never-meet.md) | Two boxes that were added on two sides of a cut never meet | fixed |
| [1224](1224-first-phone-returns.md) | A phone that runs again after a copy of it trusts its old receipts | fixed |
| [1225](1225-probe-trusts-empty-keepers.md) | A phone that is set up again takes empty keepers for proof that it is new | fixed |
| [1226](1226-suspended-phone-keeps-its-zones.md) | A suspended phone's disk goes on naming the zones that it has withdrawn from | fixed |
| [1227](1227-renewal-with-no-receipt.md) | A phone that restarts trusts a receipt that its own renewal has outbid | fixed |
| [1240](1240-new-district-falls-to-one-group-of-keepers.md) | A large new district falls to one group of keepers | open |
| [1260](1260-bridge-openings-were-dropped.md) | A long wait at a lift bridge or a level crossing was dropped | fixed |
| [1261](1261-poor-jam-taken-for-a-stop.md) | A slow jam with poor fixes was taken for a stop | fixed |
| [1262](1262-now-lost-on-a-split-road.md) | A split road had no `now` from sensors that kept their ids | partly fixed |
| [1263](1263-hairpins-taken-for-an-errand.md) | Slow traffic round hairpins was taken for an errand | fixed |
| [1264](1264-old-trips-beat-carried-ones.md) | Three old trips outweighed all later ones of a split road | fixed |
| [1265](1265-newest-first-log-got-wrong-turns.md) | A log in whole minutes, newest first, got wrong turns | fixed |
| [1266](1266-phones-hid-a-ferry.md) | A phone that had once queued for a ferry withheld it | fixed |
| [1267](1267-withheld-exit-gave-its-queue-to-all.md) | The queue for a withheld road slowed every turn | partly fixed |
| [1268](1268-split-road-lost-its-turns.md) | A split road lost its turns, with no label | fixed |
| [1269](1269-slow-days-narrow-a-route.md) | A route whose roads are slow on the same days has too narrow an interval | partly fixed |
| [1270](1270-one-jammed-morning.md) | One jammed morning became a turn's time, or lights | fixed |
| [1271](1271-line-skipped-its-first-lights.md) | A line that began just before lights got only a part of their wait | fixed |
| [1272](1272-rare-turns-queue-diluted.md) | A rare turn's occasional queue was spread over all trips | fixed |
| [1273](1273-long-errand-stored-as-driving.md) | A long errand on foot was stored as driving | fixed |
| [1274](1274-turned-short-road-lost-its-trips.md) | A road of a few metres lost its trips when a survey turned it | fixed |
| [1280](1280-import-gave-turns-the-quick-legs.md) | A large import timed each turn by its quick legs | fixed |
| [1281](1281-erase-spared-a-long-heir.md) | An erase of a retired road spared 260 m of it | fixed |
| [1282](1282-private-area-still-helped-a-reader.md) | A private area still made a home easier to name | fixed |
| [1300](1300-killed-command-never-tells-the-service.md) | A killed `ca retire --switched-off` or `ca enrol` could not be run again | fixed |
| [1301](1301-certificates-of-0-7-0-have-no-pseudonym.md) | After a lost register, a revocation missed phones whose certificates were of 0.7.0 | fixed |
| [1302](1302-full-register-fails-a-boxs-visit.md) | With a full disk, a box's visit failed along with any write in its batch | fixed |
| [1303](1303-undone-restore-goes-unnoticed.md) | A restore that was undone left erased answers in service | fixed |
| [1304](1304-new-register-splits-unset-ids.md) | After a new register, nodes with no `map` differ in what an id means | fixed |
| [1305](1305-new-entry-hears-late-of-a-backlog.md) | A new entry heard late of a backlog, so its label came after the grace | fixed |
| [1306](1306-kill-overtakes-the-labs-erase.md) | `lab replay` stopped if a kill overtook an erase | fixed |
| [1307](1307-poor-answers-under-a-one-way-block.md) | Under a long one-way block, too few live experts are reached | fixed |
| [1308](1308-missing-label-between-two-cuts.md) | A label was missing as one cut gave way to another, during a change of list | fixed |
| [1309](1309-probed-zone-seems-shared-for-three-days.md) | A new phone said that one zone's answers might be served for three days, whatever the lease | fixed |
| [1400](1400-table-is-whole-without-what-it-skipped.md) | A table became whole without the deposits that it had passed over | fixed |
| [1401](1401-old-loss-that-comes-late.md) | An old `ca lost` that reaches restored boxes late is taken for a new one | fixed |
| [1402](1402-list-during-the-upgrade-hides-sleepers.md) | A change of list during the upgrade hid sleepers for a lease | fixed |
| [1403](1403-many-lists-at-once-freeze-a-box.md) | Many lists at once froze a box | fixed |
| [1404](1404-heirs-that-were-down-and-one-new-disk.md) | One new disk can hide sleepers, if heirs were down during a handover | fixed |
| [1405](1405-a-guess-passes-for-a-deposit.md) | A network that never had a deposit labelled for three days | fixed |
| [1440](1440-test-of-a-short-pause-forbids-a-move.md) | The test of a hub's pause took a phone's ordinary move for a fault | fixed |
| [1441](1441-stalled-apps-read-as-missing-replies.md) | The lab reported missing replies after its own apps had stalled | fixed |
| [1460](1460-erased-rows-returned-in-another-export.md) | Erased rows returned in another export, or after a junction was redrawn | fixed |
| [1461](1461-an-erased-ride-returned-in-part.md) | An erased ride returned where it had not been timed | fixed |
| [1462](1462-an-import-after-an-erase-held-up-replies.md) | An import after an erase held up a box's replies | fixed |
| [1463](1463-a-sound-last-row-was-refused.md) | A sound last row was taken for a cut one | fixed |
| [1464](1464-a-bollard-closed-a-whole-street.md) | A bollard closed a whole street | fixed |
| [1465](1465-a-car-ferry-lost-its-cars.md) | A car ferry lost its cars, and a point with two times was refused | fixed |
| [1480](1480-service-logs-a-closed-caller.md) | The enrolment service logs a traceback for a caller that it has just closed | fixed |
| [1481](1481-call-ends-a-held-reply.md) | A box that is held up for 0.1 s loses its reply to a phone | fixed |
| [1482](1482-no-dated-opinion.md) | A keeper fails on a road whose only dated rider took another exit | fixed |
| [1483](1483-rival-outlasts-its-dispute.md) | A less confident rider answers with no label, once a change has ended a dispute | fixed |
| [1500](1500-new-seeds-reload-everything.md) | New seeds from the service reloaded a node's whole config | fixed |
| [1501](1501-sectors-one-by-one-freeze-a-box.md) | A list with thousands of changes of sector froze a box | fixed |
| [1502](1502-seed-with-a-space.md) | One seed with a space in it stopped every node for good | fixed |
| [1503](1503-export-names-an-added-node.md) | An export for OSRM named a node that the map had added | fixed |
| [1504](1504-erased-rows-after-a-renumbering.md) | Erased rows return after a CSV map renumbers both roads and junctions | limit |
| [1505](1505-replaced-answers-after-cuts.md) | Replaced answers are used for over 10 s in four schedules | fixed |
| [1506](1506-judge-and-a-wiped-box-s-record.md) | `lab check` takes a wiped box's earlier record for a leak | fixed |
| [1507](1507-blocked-phones-and-an-added-box.md) | A label is missing when phones are blocked from one of two boxes, and the other was added in a cut | partly fixed |
| [1600](1600-switched-off-but-only-cut-off.md) | Boxes that are retired as switched off may only be cut off | partly fixed |
| [1620](1620-half-alive-box-labels-everything.md) | A box that only phones could reach had every answer labelled | fixed |
| [1621](1621-shut-door-labels-every-box.md) | One box that turned callers away stopped all the others vouching | fixed |
| [1622](1622-frozen-phone-labels-other-zones.md) | A phone that froze during a deposit had other riders' answers labelled | fixed |
| [1623](1623-sick-boxes-that-give-no-account.md) | Some sick boxes still cost more than a dead one | open |
| [1624](1624-loading-keeper-refuses.md) | A large keeper that restarted refused what its fellow could answer | fixed |
| [1680](1680-erased-trip-sent-again.md) | An erased trip that an app sent again was stored anew | fixed |
| [1681](1681-two-logs-share-rows.md) | Two logs with no source lost the rows that they shared | fixed |
| [1682](1682-plain-sync-on-apple.md) | On Apple's systems a power cut could undo a control | fixed |
| [1683](1683-attributes-with-no-birth-times.md) | With no birth times, a change of attributes stopped sharing | fixed |
| [1700](1700-stop-off-the-road.md) | A stop off the road was stored as traffic | fixed |
| [1701](1701-service-roads-shut-to-cars.md) | A ferry whose ramps are service roads was never timed | fixed |
| [1702](1702-road-alongside.md) | A motorway's times went to the street below | partly fixed |
| [1703](1703-crossings-misread.md) | Tram tracks were taken for a railway, and a path's lights were missed | fixed |
| [1704](1704-fixes-in-bursts.md) | Fixes that were stamped as they came gave wrong times | fixed |
| [1720](1720-two-slow-trips-leave-their-turn.md) | Two slow trips with no known exit were left out of their turn | fixed |
| [1721](1721-backlog-cannot-show-a-change.md) | Nine trips gave 54 or 39 s, by their order | fixed |
| [1722](1722-quiet-week-becomes-the-usual-time.md) | A quiet week became the usual time | fixed |
| [1723](1723-saturday-answers-for-sunday.md) | Saturday answered for Sunday | fixed |
| [1740](1740-first-call-of-a-slow-clock.md) | The first call from a slow clock, or a jam of hours, can show a trip | limit |
| [1741](1741-area-shows-its-centre.md) | The hole that a private area left showed its centre | fixed |
| [1760](1760-restored-copies-vouch-for-each-other.md) | Two restored copies of the service vouched for each other | fixed |
| [1761](1761-joined-journeys-cannot-end.md) | A journey that came by turns with another could not be ended | fixed |
| [1762](1762-bursts-among-live-fixes.md) | Bursts were missed among live fixes, and live fixes were taken for bursts | fixed |
| [1763](1763-ferry-without-its-queue.md) | A ferry was timed without its queue where the map did not join its ramp | fixed |
| [1764](1764-late-batches.md) | A batch of fixes that comes late moves time from one road to the next | partly fixed |
| [1765](1765-waits-with-poor-fixes.md) | A wait whose fixes are pushed aside is taken for a stop off the road | partly fixed |
| [1766](1766-short-stop-on-the-line.md) | A stop of under 5 minutes on a mapped road counts as its time | partly fixed |
| [1767](1767-ramps-drawn-as-drives.md) | A ferry whose ramps were drives or private roads was never timed | fixed |
| [1780](1780-voided-receipt-is-not-stranded.md) | A phone whose receipt a loss had voided did not say that it was stranded | fixed |
| [1781](1781-live-offer-is-stranded-too-late.md) | A live phone said too late that it was stranded | fixed |
| [1782](1782-box-behind-another-protocol.md) | A box on another protocol answered for a box that only it could reach | fixed |
| [1783](1783-loss-passes-for-a-withdrawal.md) | A deposit that a loss dropped passed for withdrawn | fixed |
| [1800](1800-new-market-day-is-missed.md) | A day that began to differ was missed for up to ten weeks | fixed |
| [1801](1801-regrouped-days-show-two-trips.md) | Days that were grouped anew could show two trips by difference | fixed |
| [1802](1802-longest-summers-and-ended-roadworks.md) | A lull lapsed as the longest summers ended, and ended roadworks were labelled | fixed |
| [1803](1803-resent-after-erasing-everything.md) | After an erase of everything, a trip that an app sends again is stored | fixed |
| [1820](1820-phone-behind-a-slow-box.md) | A phone that reaches only a very slow box has late receipts | open |
| [1840](1840-handover-waits-out-a-back-off.md) | A handover waited out a back-off whose cause had ended | fixed |
| [1860](1860-old-phone-at-a-busy-box.md) | A phone of 0.8.0 whose only box was busy or slow had no label | fixed |
| [1861](1861-older-list-among-many-boxes.md) | Among over 64 boxes, restored ones let stale keepers vouch | fixed |
| [1900](1900-a-list-between-had-a-quorum.md) | A list between the settled one and the latest had a quorum of its own | fixed |
| [1901](1901-a-list-that-was-passed-over-ages.md) | A list that was passed over gets a quorum when phones leave the one before | fixed |
| [1920](1920-other-delays-that-keep-a-phone-out.md) | A phone that delay keeps from every box can be missed with no label | partly fixed |
| [1940](1940-wiped-boxes-swamp-slow-keepers.md) | Many wiped boxes that return together swamp slow keepers | fixed |
| [1941](1941-strained-boxes-put-off-repair.md) | Boxes that stay strained put off the deposits that they need | fixed |
| [2000](2000-slow-keepers-never-finish-comparing.md) | Slow keepers that have many new records to compare never finish | partly fixed |
| [2080](2080-nobody-remembers-a-settled-list.md) | No device in reach remembers that a list was settled | open |
| [2081](2081-a-rollback-with-no-witness.md) | A disk image is rolled back, and no box in reach has a trace of the erase | limit |
| [2100](2100-brief-overload-labels.md) | A few seconds of overload cost two minutes of labels | fixed |
| [2120](2120-bicycle-with-no-mode.md) | A ride by bicycle with no `mode` was stored as a car's | limit |
| [2121](2121-first-dates-of-a-change.md) | The first days of a change get the earlier time with no label | limit |
| [2122](2122-old-phone-on-a-market-day.md) | A phone of 0.8.0 gave the usual days' time on a market day | fixed |
| [2123](2123-batches-that-are-on-time.md) | Batches of fixes gave wrong times even when they came on time | fixed |
| [2160](2160-later-dates-of-a-change.md) | A change can have no label after its second date | partly fixed |
| [2180](2180-route-floods-a-slow-link.md) | A route flooded a slow link | fixed |
| [2240](2240-lost-request-for-a-list.md) | A lost request for a new list holds up receipts for 4 s | fixed |
| [2280](2280-sync-misses-its-own-check-in.md) | `sync` used its whole budget and was not done, though it had every receipt | fixed |
| [2281](2281-everything-erased-by-a-wrong-clock.md) | Erased trips were stored again once a wrong clock was put right | fixed |
| [2282](2282-resent-with-no-hash-and-no-date.md) | A trip that has no hash is stored again before the erase's date counts | fixed |
| [2300](2300-a-lost-greeting-between-boxes.md) | Two boxes were long without a link when one's greeting was lost | fixed |
| [2301](2301-many-keepers-back-for-a-moment.md) | Receipts were late when many boxes came back for a moment | fixed |
| [2302](2302-an-opinion-that-only-the-asker-reaches.md) | A consensus lacks a live expert that the asker reaches, but the keeper does not | open |
| [2320](2320-resting-on-a-retired-volunteer.md) | A phone went to rest with a retired volunteer as its entry | fixed |
| [2321](2321-asleep-while-a-volunteer-retires.md) | A phone that sleeps while its volunteer retires loses its next question | open |
| [2322](2322-a-home-left-while-records-name-it.md) | A phone left homes that its records still named | fixed |
| [2323](2323-a-lone-leg-far-from-its-trip.md) | A road with a lone leg is withheld over 1,000 m from any trip | open |
| [2340](2340-a-moving-zone-loses-half-its-heirs.md) | A moving zone is refused if half of its new keepers lose their disks | partly fixed |
| [2341](2341-refusals-while-a-zone-moves.md) | Adding a box brings about 4 s of refusals in the zones that move | partly fixed |
| [2342](2342-a-former-keeper-proves-a-deposit.md) | `ca lost` in a moving zone can bring an erased answer back | fixed |
| [2350](2350-copies-bypass-the-short-buffer.md) | Questions that were sent twice bypassed the short buffer | fixed |
| [2360](2360-a-busy-log-put-off-a-loss.md) | A busy log put off `ca lost` for ever | fixed |
| [2361](2361-a-long-blackout-at-a-peak.md) | A long blackout at a peak goes worse than in 0.8.0 | partly fixed |
| [2400](2400-a-false-pool-in-a-blackout.md) | A reply in an overloaded blackout was judged to pool what nobody offered | fixed |
| [2401](2401-one-steady-box-gets-every-phone.md) | After a brief freeze, the one box that stayed steady got every phone | fixed |
| [2480](2480-volunteers-that-lack-the-hot-road.md) | Volunteers can lack the hot road that they were appointed for | open |
| [2481](2481-full-entries-at-the-start-of-a-crowd.md) | An entry that begins full refuses questions until its phones have moved | open |
| [2482](2482-phones-stay-with-the-seeds.md) | Phones that join with the boxes stay with the seeds | partly fixed |
| [2560](2560-resent-after-an-earlier-erase-of-everything.md) | Trips were stored again if 0.8.0 had erased everything | fixed |
| [2561](2561-a-rest-at-the-first-stop.md) | A bus that rested at its first stop was announced ten minutes late | fixed |
| [2562](2562-trips-that-run-at-a-frequency.md) | A trip that runs at a frequency was announced hours wrong | fixed |
| [2563](2563-a-conflict-stops-every-later-feed.md) | Files that were fed again with another weather held up all later ones | fixed |
| [2580](2580-a-repeat-outlasts-the-grace.md) | An entry vouches for a second after its keeper has stopped | fixed |
| [2581](2581-an-earlier-phone-takes-the-entry-for-the-keeper.md) | A phone of 0.8.0 takes an entry's repeats for one keeper's word | fixed |
| [2582](2582-a-repeat-outlasts-a-short-lease.md) | A labelled repeat can outlast a short lease | fixed |
| [2583](2583-a-busy-box-among-many.md) | Among over 100 boxes, an expert's only box is too busy for its call | fixed |
| [2620](2620-a-copy-outlasts-the-grace.md) | A volunteer vouches for a second after its keeper has stopped | fixed |
| [2700](2700-a-change-that-every-box-forgot.md) | The checker blames a keeper for a change that every box has forgotten | fixed |
| [2720](2720-a-retired-box-is-visited-twice.md) | A question visits a retiring box twice | fixed |
| [2740](2740-a-dead-experts-homes-use-up-the-hops.md) | A dead expert's homes use up a question's hops | fixed |
| [2750](2750-a-slow-keeper-is-forgiven.md) | A hub forgives a keeper that its probes show to be too slow | fixed |
| [2760](2760-one-new-turn-drives-a-phone-from-its-volunteers.md) | One new turn drives a phone from its volunteers | open |
| [2840](2840-a-phone-that-was-lately-strained-sends-no-pleas.md) | A slow phone whose entry was lately strained sends no pleas | fixed |
| [2860](2860-caught-up-before-the-disk-says-so.md) | A new box says that it has caught up before its disk does | fixed |
| [2960](2960-seeds-too-busy-to-let-a-city-in.md) | The seeds are too busy with bridges to let a city in | fixed |
| [2980](2980-a-large-withdrawal-has-late-receipts.md) | A withdrawal from very many zones has late receipts | open |
| [3000](3000-a-restart-forgets-a-withdrawal.md) | A phone that restarts does not tell a keeper that missed its erase | fixed |
| [3001](3001-a-waking-phone-drops-a-new-address.md) | A phone that wakes drops a new box's address, which waited in its socket | fixed |
| [3002](3002-keepers-restored-while-already-needy.md) | A phone does not notice that its keepers were restored a second time | open |
| [3003](3003-a-box-ignores-a-seeds-roster.md) | A box ignores another box's address when a seed phone gives it | fixed |
| [3020](3020-a-box-that-met-only-phones-restarts.md) | A box that has met only phones is not ready after a restart | open |
| [3021](3021-late-receipts-after-a-retiring-in-a-block.md) | Receipts wait for a box that has left, after another is retired behind a block | open |
| [3101](3101-closed-road-is-vouched-open-after-a-lease.md) | A closed road is vouched for as open once its keepers have been down for a lease | fixed |
| [3102](3102-new-register-deletes-notices.md) | A new register deletes every notice | fixed |
| [3103](3103-old-disk-closes-a-road-after-a-loss.md) | After `ca lost`, an old disk closes an open road again | fixed |
| [3104](3104-abandoned-command-undoes-a-later-notice.md) | An abandoned command undoes a later notice | fixed |
| [3105](3105-suspended-box-deletes-notices.md) | A suspended box deletes its notices | fixed |
| [3106](3106-full-disk-drops-a-closure.md) | Full disks and a power cut lose a closure | fixed |
| [3107](3107-export-opens-a-closed-road.md) | The export opens a closed road whose keepers are down | fixed |
| [3108](3108-clock-step-ends-a-notice-for-good.md) | Clocks that are put right end a notice for good | fixed |
| [3109](3109-list-shows-a-cleared-notice.md) | `--list` shows a cleared notice just after a keeper returns | fixed |
| [3110](3110-late-repeat-for-a-low-hop-limit.md) | With a hop limit of 1, a cleared notice is served after its receipt | fixed |
| [3111](3111-own-answer-with-a-notice.md) | A rider's own answer on a road with a notice lacks `best_confidence` | fixed |
| [3112](3112-a-list-before-its-boxes-strands-zones.md) | A list that comes before its boxes strands zones | partly fixed |
| [3113](3113-a-loss-reaches-zones-that-only-wait.md) | `ca lost` reaches zones that are only waiting | fixed |
| [3114](3114-full-disks-lose-a-receipted-deposit.md) | Full disks and a power cut lose a deposit that had its receipt | fixed |
| [3115](3115-replaced-map-withdraws-deposits.md) | An update that replaced a read-only map made a phone withdraw good deposits | fixed |
| [3116](3116-map-copied-over-breaks-the-node.md) | A map that was copied over a read-only one broke the node | fixed |
| [3117](3117-new-register-loses-newer-roads.md) | After a new register, nodes refused the roads that were added since they enrolled | fixed |
| [3118](3118-updated-extract-is-no-new-register.md) | An OpenStreetMap map that had had one update could not become a new register | fixed |
| [3119](3119-first-boxes-of-a-network-of-phones.md) | The given step does not end the labels of a phone network's first boxes | fixed |
| [3120](3120-a-box-names-no-retired-box.md) | A box that waits for retired boxes names none | fixed |
| [3121](3121-one-silence-chose-tcp-for-all.md) | With `tcp_port`, a short outage leaves a phone offline for good | fixed |
| [3122](3122-tcp-never-links-on-a-long-path.md) | TCP never links at a round trip of over 1 s | fixed |
| [3123](3123-nothing-arrives-over-slow-tcp.md) | Over TCP at 64 kbit/s nothing arrives, and an erase never gets out | fixed |
| [3124](3124-short-syncs-never-finish.md) | A phone that is launched for each `sync` never finishes a wide change | fixed |
| [3125](3125-hearsay-keeps-an-erased-time.md) | An erase that an acting hub passes on leaves the erased time in service | fixed |
| [3126](3126-sync-is-done-between-maps.md) | `sync` is `done`, with nothing deposited, while the phone changes register | fixed |
| [3127](3127-sync-is-done-after-keepers-are-wiped.md) | `sync` is `done` just after the keepers have lost everything | fixed |
| [3128](3128-sync-is-done-without-its-certificate.md) | After one failed call, `sync` never waits for a certificate again | fixed |
| [3129](3129-udp-drops-large-packets.md) | A phone stays on a UDP path that drops large packets | fixed |
| [3130](3130-erase-waits-behind-a-deposit.md) | An erase waits up to 21 s behind a deposit on a slow link | fixed |
| [3131](3131-tcp-port-stops-relays.md) | With `tcp_port`, no relay stands in while the boxes are down | fixed |
| [3132](3132-forgotten-tcp-connections.md) | A phone that wakes to forgotten TCP connections refuses for 5 s | fixed |
| [3133](3133-each-launch-waits-for-udp.md) | Where UDP is blocked, each launch's first route is refused | fixed |
| [3134](3134-resting-phones-warn.md) | Resting phones warn that no hub answers, while two other boxes are dead | fixed |
| [3135](3135-notify-fails-after-an-outage.md) | `notify` and `sync` fail with 500 after 8 to 10 s offline | fixed |
| [3136](3136-disk-that-fills-keeps-erased-figures.md) | A busy keeper whose disk fills keeps erased figures | fixed |
| [3137](3137-erase-by-ids-stops-early.md) | An erase by ids that waits behind another stops early | fixed |
| [3138](3138-other-direction-left-out-as-erased.md) | Rows of another road are left out as erased | fixed |
| [3139](3139-corrected-road-left-out-as-erased.md) | An observation whose road is corrected is left out as erased | fixed |
| [3140](3140-store-anew-ignored-beside-a-null.md) | `if_erased` is ignored beside a null | fixed |
| [3141](3141-another-export-of-an-erased-ride.md) | Another export of an erased ride is stored again | fixed |
| [3142](3142-erase-fills-the-disk.md) | An erase fills the disk, and never ends | fixed |
| [3143](3143-erase-on-an-old-phone.md) | One erase on an old phone takes all its answers off the network | fixed |
| [3144](3144-erased-places-stay-in-the-ledger.md) | After an erase of everything, a phone's disk still names where it was | fixed |
| [3145](3145-kill-in-an-erase-of-everything.md) | A kill during an erase of everything leaves its hashes for good | fixed |
| [3146](3146-clock-once-ahead-keeps-hashes.md) | One trip with a wrong clock keeps an erase's hashes for a year | fixed |
| [3147](3147-row-during-an-erase-keeps-turns.md) | One new row during an erase keeps the turns into the erased road | fixed |
| [3148](3148-malformed-request-is-logged.md) | A malformed request is logged with its content | fixed |
| [3149](3149-large-deposit-freezes-keepers.md) | One phone with 23,000 answers in a zone freezes its keepers at each change | fixed |
| [3150](3150-route-over-a-big-boxs-roads.md) | A route over roads that a box knows well takes 0.7 to 1 s | fixed |
| [3151](3151-sick-boxs-outvoted-offer.md) | A sick box's better offer is missed with no label | fixed |
| [3152](3152-given-answer-of-a-dead-entry.md) | An answer of an entry that then dies is followed by an unlabelled `unknown` | fixed |
| [3153](3153-false-midnight.md) | A phone whose clock is put right leaves a false midnight with its keepers | fixed |
| [3154](3154-a-wide-backlog-labels-other-zones.md) | A phone that is frozen in a wide deposit has the other zones labelled | fixed |
| [3155](3155-trip-round-midnight.md) | A trip round midnight went by the wrong date | fixed |
| [3156](3156-coarse-routes-too-short.md) | Routes on coarse answers were too short | fixed |
| [3157](3157-newcomer-hides-market.md) | One newcomer hid a market day that a veteran knew | fixed |
| [3158](3158-market-queue-slows-straight-on.md) | A market day's queue for one turn was given to those who go straight on | fixed |
| [3159](3159-market-forgotten-after-change.md) | A known market day was forgotten whenever the road changed | fixed |
| [3160](3160-market-time-on-other-days.md) | The market's time was given to days that have no market | fixed |
| [3161](3161-route-with-a-hole.md) | A route with a hole was timed as whole | fixed |
| [3162](3162-rush-jam-at-night.md) | One commuter's jam was exported for the night | fixed |
| [3163](3163-route-leaves-out-lull.md) | A route with lights left out a lull's earlier time | fixed |
| [3164](3164-lone-lull-cancels.md) | A lone expert's lull cancelled along a route | fixed |
| [3165](3165-third-saturday.md) | A rider with three to five Saturdays lifted Sunday's label | fixed |
| [3166](3166-day-one-trip-from-turn.md) | A day's answer was one trip from a turn's | fixed |
| [3167](3167-fixed-today.md) | With `today` set, an answer had the real weekday's figures | fixed |
| [3168](3168-slow-street-keeps-quick-days.md) | A street of 20 km/h keeps only its quick days | fixed |
| [3169](3169-toll-plaza-keeps-no-queue.md) | A toll plaza keeps only those who do not queue | fixed |
| [3170](3170-quick-recorder-taken-for-a-batch.md) | A quick recorder's true times are rewritten as a batch | fixed |
| [3171](3171-rest-is-stored-as-travel-time.md) | `feed` stores a timetabled rest as travel time | fixed |
| [3172](3172-arrivals-count-a-rest-that-is-over.md) | `arrivals` counts a rest that is over | fixed |
| [3173](3173-spur-is-timed-far-too-fast.md) | A street that a line drives there and back is timed far too fast | fixed |
| [3174](3174-guessed-fixes-hide-a-jam.md) | A navigator's guessed fixes hide a jam in a tunnel | fixed |
| [3175](3175-line-in-parts.md) | A line whose parts do not meet is driven to and fro | fixed |
| [3176](3176-rounded-longitudes.md) | Rounded longitudes move waits to the next road | fixed |
| [3177](3177-changed-hops-are-never-timed.md) | After a new timetable or edition, changed hops are never timed | fixed |
| [3178](3178-late-bus-on-a-spur-is-taken-to-have-passed.md) | `arrivals` takes a late bus on a spur to have passed | fixed |
| [3179](3179-feed-stores-rows-twice.md) | `feed` stores rows twice, after a revised timetable or a killed box | fixed |
| [3180](3180-detour-is-stored-as-the-roads-time.md) | A detour is stored as the time of the road that it avoids | fixed |
| [3181](3181-frozen-feed-is-not-named.md) | A feed whose positions have frozen is not named, if its header is fresh | fixed |
| [3182](3182-station-has-no-arrivals.md) | A station has no arrivals | fixed |
| [3183](3183-gtfs-zip-gives-a-traceback.md) | The GTFS reference's own sample gives a traceback | fixed |
| [3184](3184-second-feed-of-one-server-is-refused.md) | A second feed from one server is refused | fixed |
| [3185](3185-restarted-boxes-miss-a-restored-service.md) | A restored service went unnoticed once the boxes had restarted | fixed |
| [3186](3186-service-clock-put-back.md) | The service refused enrolment for good after its clock was put back | fixed |
| [3187](3187-refilled-copy-refuses.md) | A refilled copy of the service refused while the other was down | fixed |
| [3188](3188-typescript-totals-only-stays-on-a-bad-box.md) | With `totals_only`, the TypeScript client stays on a box that refuses every leg | fixed |
| [3189](3189-typescript-stays-on-a-box-with-a-wrong-clock.md) | The TypeScript client throws for ever at a box whose clock is ahead | fixed |
| [3190](3190-typescript-ask-refuses-explain.md) | The TypeScript `ask` throws for `explain` | fixed |
| [3191](3191-outvoted-time-on-a-long-route.md) | With live experts too busy for opinions, an outvoted time is vouched for | fixed |
| [3192](3192-lending-floods-the-links.md) | Lending a hot zone floods the links between boxes | fixed |
| [3193](3193-route-over-popular-roads.md) | A route over roads with 1,500 depositors stalls its keeper | fixed |
| [3194](3194-midnight-on-popular-roads.md) | At a fortnight's midnight, questions about popular roads stall every keeper | fixed |
| [3195](3195-dead-experts-hide-a-running-one.md) | Stopped live experts hide a running one for minutes | fixed |
| [3196](3196-kept-replies-swell-a-box.md) | Kept replies take a box to 916 MB, and stall it | fixed |
| [3197](3197-a-revocation-waits-behind-the-others.md) | A revocation waits behind the others in its file | open |
| [3201](3201-labels-spread-from-a-wiped-box.md) | Well boxes label because another box was wiped, or came and went | fixed |
| [3202](3202-each-reinstall-stalls-every-box.md) | With a million retired keys, each reinstall stalls every box | fixed |
| [3203](3203-each-revocation-goes-over-every-link.md) | Each revocation hashes every session's certificate, and greets every phone | partly fixed |
| [3204](3204-questions-wait-for-full-handshakes.md) | Questions wait for full handshakes between boxes | open |
| [3205](3205-every-box-works-at-every-coming-and-going.md) | Whenever any box comes or goes, every box places its zones again and scans its links | fixed |
| [3206](3206-unsettled-before-init.md) | A box that has waited 130 s for `init` calls itself unsettled | fixed |
| [3207](3207-boxes-that-share-a-core-serve-doomed-questions.md) | Boxes that share a core serve questions that cannot return in time | open |
| [3208](3208-a-new-networks-first-seconds.md) | A new network misses many questions in its first 10 s | open |
| [3210](3210-the-console-said-ten-false-things.md) | The console said ten false or confusing things | fixed |
| [3211](3211-false-statements-in-the-manual.md) | The guide's sample for a phone failed, and other statements were false | partly fixed |
| [3212](3212-going-back-a-release-drops-deposits.md) | Going back a release drops every deposit, with no warning | partly fixed |
| [3300](3300-large-record-is-filed-in-one-turn.md) | A large record is filed in one turn | open |
| [3320](3320-notice-does-not-follow-a-split.md) | A notice does not follow its road through a split or a join | fixed |
| [3340](3340-an-erase-sends-the-whole-zone.md) | An erase of one road waits for its zone's whole record to cross the link | open |
| [3380](3380-mixed-roads-still-wrong.md) | A few roads that mix a change with days or turns get a wrong time | open |
| [3381](3381-turn-returns-near-old-figures.md) | A turn's trips can return to within a step of an older figure's | open |
| [3382](3382-coarse-routes-too-wide.md) | A route on coarse answers is too wide where its roads' waits have nothing in common | open |
| [3400](3400-slow-keeper-disks-give-late-receipts.md) | Keepers whose fsync takes 1.2 s give receipts after 17 to 25 s | fixed |
| [3401](3401-erased-live-answer-is-pooled-after-its-receipt.md) | A live device's erased answer is served and pooled after the erase's receipt | fixed |
| [3402](3402-two-notices-outbid-each-other.md) | Among over 40 boxes, two notices for one road outbid each other | fixed |
| [3403](3403-typescript-stays-on-a-suspended-box.md) | A busy TypeScript client never leaves a suspended or revoked box | fixed |
| [3404](3404-blocking-client-is-late-with-many-threads.md) | With many threads, `BlockingClient.ask_many` is late and answers nothing | fixed |
| [3405](3405-stop-during-sync-locks-the-app-out.md) | An embedded node that is stopped during `sync` can never be started again | fixed |
| [3406](3406-erase-behind-uploads.md) | An erase behind large calls is late, or withdraws all of a box's answers | open |
| [3407](3407-large-store-starts-late.md) | A box with a million observations takes 9 s to start | open |
| [3408](3408-trace-in-whole-minutes.md) | A trace that was saved in whole minutes is stored with wrong times | fixed |
| [3409](3409-feed-ends-at-a-full-disk.md) | `hivewise feed URL` dies when the box's disk is full for a moment | fixed |
| [3410](3410-damaged-gzip-stores-false-rows.md) | A damaged gzip log leaves false rows in the store | fixed |
| [3411](3411-new-calendar-vouches-for-old-figures.md) | After a calendar edition, a phone's short run takes the label off its old figures | fixed |
| [3412](3412-restored-store-loses-rows.md) | Putting back a copy of a large store deletes rows that nobody erased | fixed |
| [3420](3420-another-export-after-an-erase-of-everything.md) | In the week after an erase of everything, another export of a ride is stored | open |
| [3440](3440-jam-in-a-gap-is-dropped.md) | A junction in an underpass is timed only on quick days | fixed |
| [3441](3441-guesses-that-never-get-ahead.md) | A navigator's guesses that end short of a tunnel's mouth are believed | open |
| [3460](3460-replaced-mount-loses-the-edition.md) | A replaced map on a read-only mount costs a phone its edition for a while | open |
| [3461](3461-rolled-back-copy-hides-rows.md) | A copy never read what a rolled-back copy enrolled with its clock behind | fixed |
| [3480](3480-undated-bus-that-stands-loses-its-pass.md) | With undated positions, a bus that stands for 400 s loses that pass | fixed |
| [3500](3500-only-one-volunteer-retells-a-change.md) | A change made while the boxes are away is lost with the one volunteer that took it | fixed |
| [3501](3501-an-entry-awaits-a-backlog-that-has-left-it.md) | An entry goes on awaiting a backlog that has moved to another | fixed |
| [3502](3502-first-notice-costs-every-deposit.md) | If a network's first notice is cut short, every box distrusts its disk | fixed |
| [3503](3503-cleared-closure-returns-with-its-road.md) | A cleared closure returns when an edition brings its road back | fixed |
| [3504](3504-new-register-opens-a-split-road.md) | A new register opens a closed road that had been split | fixed |
| [3505](3505-an-upgraded-box-is-sure-of-no-notices.md) | Part of the way through the upgrade, a box is sure that no road is closed | fixed |
| [3506](3506-a-recovered-authority-forgets-revocations.md) | An authority that is recovered by the guide forgets the latest revocations | fixed |
| [3507](3507-clocks-put-back-strand-a-moving-zone.md) | Clocks that were put back strand a zone that moves | partly fixed |
| [3510](3510-pleas-miss-the-only-hub-in-reach.md) | A phone with few tickets seldom pleads with the one hub in its reach | fixed |
| [3511](3511-a-phone-rests-on-a-volunteer-that-has-just-retired.md) | A phone rests with a volunteer that has just retired as its entry | fixed |
| [3512](3512-a-woken-phone-asks-by-a-dead-link.md) | A phone that wakes sends its question by a link that it has just found dead | fixed |
| [3513](3513-the-embedded-wheel-lacks-a-module.md) | The embedded wheel lacks a module of the links | fixed |
| [3560](3560-files-of-090-are-doubled.md) | Files that 0.9.0 had fed were stored again after the upgrade | fixed |
| [3561](3561-service-back-on-090-refuses.md) | A service that had been back on 0.9.0 refused reinstalls for good | fixed |
| [3562](3562-refill-from-090-refuses.md) | A copy that refilled from one of 0.9.0 refused reinstalls for good | fixed |
| [3563](3563-csv-phone-loses-newer-roads.md) | After a new register, one closed road kept a phone with a CSV from naming newer roads | fixed |
| [3564](3564-rest-in-two-rows.md) | A rest that is written as two rows was stored as travel time | fixed |
| [3565](3565-frozen-tracker-is-stored.md) | A frozen tracker was stored as a long wait and a dash | fixed |
| [3566](3566-evening-jam-at-sunday-dawn.md) | An evening's jam was exported for dawn on Sunday | fixed |
| [3567](3567-facing-stops-on-one-pass.md) | Two stops that face each other were put on the same side of a turn | fixed |
| [3568](3568-csv-with-a-split-road.md) | After a new register, a phone whose CSV has a road that was split names no newer road | open |
| [3580](3580-erased-places-outlast-a-kill.md) | Erased places stayed on the disk of an app that is killed after each `sync` | fixed |
| [3581](3581-short-runs-start-over-after-a-loss.md) | After `ca lost`, each short run began a phone's deposit again | fixed |
| [3582](3582-short-runs-with-wiped-keepers.md) | While wiped keepers wait for the operator, short runs of a phone are never done | open |
| [3583](3583-turning-riders-outvote-a-doubt.md) | Riders who always turn outvoted the doubt of one who goes straight on | fixed |
| [3600](3600-evening-jam-all-day.md) | A jam beside the rush was given to every hour of the day | fixed |
| [3601](3601-hole-beside-unknown-road.md) | A hole beside a road that the map lacks was left out | fixed |
| [3602](3602-busy-band-not-documented.md) | The privacy page did not say what `busy` tells | fixed |
| [3603](3603-jam-counts-throughout-its-band.md) | A jam counts in full in the other hours of its band | open |
| [3620](3620-a-new-ride-is-taken-for-an-erased-one.md) | A new ride is taken for an erased one, and an erased one returns in local time | fixed |
| [3621](3621-an-erased-place-returns-as-a-doubted-leg.md) | An erased place returns as a doubted leg | fixed |
| [3622](3622-an-erased-rainy-ride-returns-as-clear.md) | An erased ride in the rain returns as clear | fixed |
| [3623](3623-an-erase-stalls-on-a-small-disk.md) | An erase stalls on a disk with no room for the model's cache | open |
| [3640](3640-whole-minutes-with-a-long-rest.md) | A trace in whole minutes with a long rest is stored with wrong times | fixed |
| [3641](3641-large-calls-at-once-are-refused-early.md) | A client refuses large calls that it has time for | open |
