package verify

// VerifyFromCheckpoint exports verifyFromCheckpoint.
var VerifyFromCheckpoint = verifyFromCheckpoint
