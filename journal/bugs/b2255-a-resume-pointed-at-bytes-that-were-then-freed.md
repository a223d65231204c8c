# B2255: a resume pointed at bytes that their hosts then freed

Status: fixed.

**Found by** seed 171900 of the simulator. A write to a name was cut off when 22 hosts had its version and two had proved it, and the catalog was then lost.
The resume went on from that version. Three seconds later a seal freed the 20 unproved slots, and a key of the resumed name could never be read again.
Had that write replaced a key, the acknowledged bytes would have been left only in the earlier version.

**Cause.** Small files lie in the version that adds them. A resume took "can be read now" for "is stored".

**Fix.** Unless the keepers list that version, the resume stores its bytes as a file, and points the keys there. Earlier versions were heads, so their slots were proved.
To pass over such a version would lose an acknowledged one whose hosts have yet to be heard.

**Cost.** Up to 4 MiB of quota for such a resume.

**Test.** `TestAResumeKeepsTheBytesOfAVersionThatOnlyOneHostProved`. The seed passes with only this change.
