# pages-6: the dashboard gave no reason for an unserving node

**Found by** a model that used the pages in a browser. It showed "contained · vetted · paid" and no failure.

**Cause.** The page had only the summary of the node's facts. By the code, "paid" appears only after a mass failure, which protects the pay. The owner's notice
called the pay deferred in that case too.

**Fix.** The page and `admin node show` list the node's notices. The page has the service score, and tells deferred, protected and lost pay apart. The notice names the exception.

**Test.** `TestBrowserExplainsTheFaultsOfNodesAndSegments/unserving_node`.
