# `set-aside` as root locked the voter out of its log

## Who found it

The tester of the operator's commands, a model.

## How it showed

After `sudo abreast set-aside`, each voter halted with `AccessDeniedException`.

## Cause

The command made a log segment, and did not give it to the owner of the folder.

## Fix

It returns its files to the owner, as `recover` does, and no longer writes to the log.

## Test

`DataFolderTest` covers the return of files. Only the tester's script, which needs root, shows that this command asks for it.

## Cost

None.
