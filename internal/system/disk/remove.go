package disk

// RemoveFile removes a file, if it is there, so that no power cut brings it back. It syncs the folder
// even if the file has gone already, since an earlier try may have been killed before it did.
func RemoveFile(fsys FS, name string) error {
	if err := fsys.Remove(name); err != nil && !IsMissing(err) {
		return err
	}
	return fsys.Sync()
}
