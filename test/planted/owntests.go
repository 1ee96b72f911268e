package main

type test struct{ pkg, name string }

var (
	trueCopy      = test{"test/e2e", "TestStreamGivesATrueCopy"}
	oldTruncation = test{sqlPackage, "TestCommitWithoutAJournalSendsRowsBeforeTheirTruncate"}
	everyChange   = test{sqlPackage, "TestEveryChangeOfARowIsSentInItsOrder"}
)

// ownTests has the test that is tried first for a bug. It is needed where no usual check would run that test.
var ownTests = map[string]test{
	"start-replays-no-redo-file":                  {logPackage, "TestRedoFileIsTakenIn"},
	"replay-believes-that-the-segment-was-synced": {logPackage, "TestRedoFileFillsWhatAPowerLossOrAFailedWriteLeftOut"},
	"cut-redo-file-passes-for-whole":              {logPackage, "TestNoFaultOfEitherFileHidesAVote"},

	"stream-goes-by-the-newest-names":            trueCopy,
	"stream-has-no-steps-of-a-swap":              {sqlPackage, "TestSwapOfFormat10IsSentByItsSteps"},
	"answer-is-logged-in-the-clear":              {simPackage, "TestNoDiskHasTheAnswerOfAWrite"},
	"call-that-is-sent-ahead-has-no-key":         {simPackage, "TestAnswerOfACallThatOutlastsItsAdjudicatorIsOnNoDisk"},
	"row-that-is-not-brought-counts-as-absent":   {simPackage, "TestRequestsBringOnlySoManyRows"},
	"span-that-is-not-brought-counts-as-empty":   {simPackage, "TestRequestsBringOnlySoManyRows"},
	"stream-has-only-net-changes":                everyChange,
	"heir-of-a-unique-value-needs-no-journal":    everyChange,
	"journal-has-undone-writes":                  everyChange,
	"journal-has-a-value-from-before-its-delta":  {simPackage, "TestJournalHasWhatTheAttemptThatCountedWrote"},
	"journal-gets-no-positions":                  {simPackage, "TestChangesOfCloseJournalsHavePositionsOfTheirOwn"},
	"stream-sends-truncated-rows":                oldTruncation,
	"large-commit-needs-no-journal":              {simPackage, "TestLargeCommitIsSentInItsOrder"},
	"truncate-needs-no-journal":                  {sqlPackage, "TestEachTruncateIsSentInItsPlace"},
	"net-changes-outlast-an-upgrade":             {sqlPackage, "TestNoCommitAfterAnUpgradeSendsOnlyItsNetChanges"},
	"unsent-truncate-hides-rows":                 oldTruncation,
	"writes-go-by-a-later-definition":            trueCopy,
	"writes-after-an-attach-are-not-sent":        trueCopy,
	"summary-misses-its-own-writes":              {simPackage, "TestReportInTheStoresSeesOneSnapshot"},
	"two-refreshes-mix-their-rows":               {simPackage, "TestTwoRefreshesLeaveNoMixture"},
	"split-update-loses-its-insertion":           {sqlPackage, "TestSwapOfFormat9IsNotSplitUnderUnlikeFilters"},
	"proposers-disk-decides-what-is-forgotten":   {simPackage, "TestProposerWithoutRoomForgetsNoEpochOfAReader"},
	"trimmed-logs-are-never-fetched-again":       {simPackage, "TestNodeThatHasRoomAgainFetchesWhatItTrimmed"},
	"drain-ends-with-no-holder-in-reach":         {simPackage, "TestDrainWaitsWhileNoHolderOfItsHistoryIsInReach"},
	"emptied-node-serves-without-its-history":    {simPackage, "TestEmptiedNodeServesOnlyOnceTwoSitesHaveItsHistory"},
	"store-follows-an-earlier-epoch":             {simPackage, "TestStoreOfALaterEpochOfTheLostHistoryServesNothing"},
	"revision-that-forgot-a-twin-is-adopted":     {simPackage, "TestRevisionThatHasForgottenTheTwinEpochIsNotAdopted"},
	"any-member-casts-the-spare-votes":           {simPackage, "TestFullSiteDecidesNothingWithoutTheLastOfAnother"},
	"staleness-by-the-clock-alone":               {simPackage, "TestClockThatIsBehindDoesNotHideASnapshotsAge"},
	"function-that-writes-reads-stale":           {"internal/sql/session", "TestOnlyWhatIsSureToReadIsStale"},
	"last-of-a-site-has-one-vote":                {simPackage, "TestEightNodesGoOnThoughTwoOfASiteFailedFirst"},
	"failed-survey-goes-unchecked":               {simPackage, "TestWhatAFailedOrUndoneSurveyHasReadIsChecked"},
	"retry-never-reserves-more":                  {simPackage, "TestSlowWorkersTakeTurnsAtTheHeadOfAQueue"},
	"commit-leaves-no-room-for-its-changes":      {simPackage, "TestChangesOfCloseLargeCommitsHavePositionsOfTheirOwn"},
	"R3-answer-with-the-frontier":                {simPackage, "TestR3ReplacedAdjudicatorKeepsNoLeaseAlive"},
	"two-lost-sites-outvote-the-third":           {simPackage, "TestTwoSitesOfTheLostHistoryDoNotOutvoteTheThird"},
	"absent-site-gets-no-history":                {simPackage, "TestSiteGetsTheHistoryOfItsAbsence"},
	"absent-holder-has-trimmed":                  {simPackage, "TestHistoryIsNotLostWhileItsHoldersAreAway"},
	"copy-is-a-witness-for-its-source":           {simPackage, "TestCopyOfAWrongRowDoesNotOutvoteTheRightOne"},
	"answer-outlives-a-doubt":                    {simPackage, "TestAnswerFromBeforeADoubtFillsNoTable"},
	"key-share-drops-the-columns-read":           {simPackage, "TestColumnsReadForKeyShareAreChecked"},
	"lock-moves-a-cursors-snapshot":              {simPackage, "TestLockMovesNoSnapshotUnderACursor"},
	"every-pass-makes-its-setval":                {simPackage, "TestRunThatLosesLeavesNoSetval"},
	"unforeseen-lock-is-not-asked-for":           {simPackage, "TestFunctionLocksWhateverStatementCallsIt"},
	"feed-shows-no-drop":                         {"internal/sql/engine", "TestCopyFromTheFeedFollowsSchemaChanges"},
	"sign-of-a-later-generation-is-passed-over":  {"internal/control/seal", "TestSignOfAForgottenGenerationStopsTheSeal"},
	"archive-has-a-new-format-too-soon":          {"test/upgrade", "TestCopiesKeepTheirFormatUntilItIsFinalized"},
	"slow-upload-is-given-up":                    {"internal/server/backup/place", "TestSlowUploadHasNoDeadline"},
	"decline-leaves-its-name-free":               {sqlPackage, "TestDeclineOfANamedRequestStopsItsOtherCopy"},
	"dump-forgets-a-views-columns":               {sqlPackage, "TestDefinitionOfAMaterializedViewHasItsColumns"},
	"added-check-skips-the-existing-rows":        {sqlPackage, "TestScripts"},
	"partitions-disabled-triggers-still-cascade": {sqlPackage, "TestScripts"},
	"upgrade-trusts-a-displaced-function":        {sqlPackage, "TestWhatADisplacedFunctionComputedIsSetAside"},
	"row-keeps-an-earlier-summary":               {sqlPackage, "TestShortcutsChangeNoAnswer"},
	"spilled-row-is-evaluated-late":              {sqlPackage, "TestShortcutsChangeNoAnswer"},
}
