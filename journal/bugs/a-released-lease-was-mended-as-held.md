# A lease that had been released was mended as held

Seed 1070000122 found it, once other changes had moved its timing. No other host could write the image until its last holder unmounted.

A host forgets a claim as it sends the command that gives it up, unless that rests on an outdated copy and so cannot win. A file's first checkpoint outdates the holder's copy.
The release then found the lease damaged, while its mending was failing too, and took that for the end of its hold. But the host still remembered the claim, and told the next mender of it.

Now such a release makes the host forget it. The test is `a_lease_that_was_released_while_damaged_is_mended_as_free`.
The same happened if the host had already answered a mender, and its release gave up waiting before that mending ended (D113).
The host now looks at such a lease at each checkpoint, and releases it again once it is whole. To leave it in doubt would have made each close wait for the mending,
and the tidier gives up after two tries. The test is `a_lease_that_is_mended_as_held_after_its_release_is_given_back`.
