# B2435: after a change of members, release 0.1.0 cannot read the admin's folder

Status: no bug.

## How it showed
A model that tested the admin's tools ran 0.1.0's commands on such a folder. They exited 2, with `unknown setting "former_members"`.

## Why it is no bug
If 0.1.0 could read the folder, its next set would leave out the former members, and new ones would not wait for the catalog. The refusal changes nothing on disk.
The changelog did not mention it, and now does.

A second model agreed. P75 promises a way back only within one protocol, and 0.1.0 has an earlier one. The error names the setting, though it does not say that the program is too old.
