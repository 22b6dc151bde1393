package settings

// AccountDeletionGrace is the time for which the deletion of an account can be canceled.
var AccountDeletionGrace = defineDuration(Definition{
	Name: "account.deletion_grace", Default: "7d", Development: "0s",
	Help: "A deleted account keeps its objects, and can be undeleted, for this long. A change applies to later deletions.",
}, 0)
