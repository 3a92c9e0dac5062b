# Backups after a damaged index, and over a bad connection

## A damaged index (bug 585)

A backup reads the last index so that it never replaces one that has more than the cluster. One flipped bit there stopped every later backup to that place.

| option | why not, or why |
| --- | --- |
| Start afresh | A cluster that was restored from an older backup would then overwrite the only record of later rounds |
| Continue the newest sound earlier index | It misses the rounds of the damaged run, and the first backup has no earlier one |
| **That, brought forward to the last stored manifest** | The manifests are signed and are never deleted, so they say how far the place had come |

An encrypted place cannot be read by its writer. There the names of the objects say which manifests the damaged run sent, and the new backup must have each.
It sends every other file again, because a run that read the catalogue while it was sound may be pruning the older ones.

Nobody can tell which files a damaged index needs. So pruning deletes no file while it keeps one, and the index goes when it is older than `--keep`
and a newer backup is whole. That can double the size of the place for one period.

Orders that only the damaged index had are not compared. They stay in that file, which is kept.

## A bad connection to S3

The client library repeats a request only until the answer's headers have come. A body that was cut failed the backup as damage, and one that stalled held it without end.
A conditional write whose answer was lost was repeated, got 412, and was blamed on another backup.

- Every connection now ends after a minute in which nothing passed either way. That is on the connection, so it covers uploads and listings as well as downloads.
  A minute is what the library already allows for the headers.
- A download or a listing that breaks is asked for again, five times. A download skips the bytes that it has, and uses no range, since no object changes and they are a few MB.
- After a 412 the stored catalogue is compared with the one that was sent.
- Only bytes that were read to their end can be called damaged.
